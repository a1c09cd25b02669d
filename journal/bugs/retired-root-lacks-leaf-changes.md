# A retired root lacks the last changes of a leaf that stays in the slice (open)

**Finder.** A review of the fixes for canceled copies, by a model.

**Symptom.** The subscriber has a root as an ordinary table, and the publication replaces it by one of its leaves. The retired root silently lacks that leaf's changes
from a transaction in doubt, or from the time in which the root awaited a copy. The leaf's own table has them.

**Cause.** The relay sends a change to one table. It does not know whether the subscriber's leaf is a partition of the root, and assumes that it is.

**Failed attempt.** Sending the committed changes to the root too passes the script. Where the leaf is a partition, the copy then repeats their key changes,
and two rows that had exchanged their keys silently exchanged their subscriber-only values. A fix needs the subscriber's layout in the request, and two routes for a prepared row.

**Test.** `testbed/bugs/partitions/retired_root_lacks_changes_of_remaining_leaf.sh`, which is expected to fail.

**Cost.** Nothing has changed.
