# A copy through a root restarted at every dropped partition

Found by an independent test of copies, by a model: `copies/root_privilege_restarts_copy_without_end`.

**Symptom.** 18 restarts in 80 s, if the relay's role may read only the root.

**Cause.** The tree was one scan, whose ID depends on the files of all partitions.

**Fix.** Each partition has a scan through the root, which its constraint prunes.

**Test.** `copy through the root keeps its staged rows when a partition is dropped`.

**Cost.** Each of those scans locks all partitions.

**Open.** A tree with a hash or an expression, or with more than 1,000 partitions, is still one scan.
