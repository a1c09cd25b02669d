# A retired root lacked the last changes of a leaf that stays in the slice

**Finder.** A review of the fixes for canceled copies, by a model.

**Symptom.** The subscriber has a root as an ordinary table, and the publication replaces it by one of its leaves. The retired root silently lacked that leaf's changes
from a transaction in doubt, or from the time in which the root awaited a copy. The leaf's own table had them.

**Cause.** The relay sent a change to one table. It did not know whether the subscriber's leaf is a partition of the root, and assumed that it is.

**First failed attempt.** Sending the committed changes to the root too passes the script. Where the leaf is a partition, the copy then repeats their key changes,
and two rows that had exchanged their keys silently exchanged their subscriber-only values.

**Second failed attempt.** The applier stopped where the assumption was false. The only remedy, `resync --table`, then discarded the root's other last changes too.
The stop also blocked an existing scenario, and missed a leaf that is published again after the root has left.

**Fix.** The relay asks instead of assuming. The layout of a leaf that is being copied is known only at the end of the Copy entry, after its DDL. That entry therefore lists
the leaves whose changes it omits from a root. If one of those is not below its root, the applier rolls back and requests the entry again, naming that leaf.
For a PREPARE that is sent again later, the request tells that no table of the slice is below the retired root, and each row of such a leaf goes to both tables.

**Not covered.** A root that has one table of the slice below it, and another of its leaves as a separate table, gets no resent rows of the second leaf,
because the root could route them into the first.

**Test.** `testbed/bugs/partitions/retired_root_lacks_changes_of_remaining_leaf.sh`, and the scenarios `remaining leaf` in `testbed/compat/testdata/departed_roots.txt`.

**Cost.** One more attempt of the Copy entry in that layout.
