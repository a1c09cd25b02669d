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
For a PREPARE that is sent again later, the request lists the tables of the slice that are partitions of the retired root. If there are none, each row of a leaf goes to both tables.

**Test.** `testbed/bugs/partitions/retired_root_lacks_changes_of_remaining_leaf.sh`, and the scenarios `remaining leaf` in `testbed/compat/testdata/departed_roots.txt`.

**Cost.** One more attempt of the Copy entry in that layout.

## Independent test

A model that had not written the fix switched publications from a root to its leaves, with transactions in doubt and a killed applier. The script fails in both variants with release 0.4.0,
and its controls pass. The subscribers with the publisher's partitions (one and two levels) and with an ordinary root were correct. Two other layouts silently lost rows:

- **One attached and one separate leaf.** The root got no resent rows of the separate leaf. It cannot take them either, because its bounds may differ from the publisher's and route them
  into the attached leaf, which is in the slice. The subscription now stops at such a row. Attaching the separate table in place of the root's own partition loses nothing,
  and `resync --table ROOT` continues without the rows in the root. Exact delivery would need a comparison of the bounds at every level, and was not tried.
- **A leaf that inherits from an ordinary root.** The root lost the resent rows of *all* leaves. A former root is not retired while a table of the slice is below it, and only a partitioned one was
  then reported to the relay. An inheritance child also counted as a partition, although it gets no rows through its parent. Correcting only the second cause left the scenario failing.
