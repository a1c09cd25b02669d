# A prepared transaction lost its rows when a leaf replaced its root

**Finder.** A review of the fixes for canceled copies, by a model.

**Symptom.** A publication listed one leaf instead of its root while a transaction was prepared. That committed silently without its rows in the other partitions.

**Cause.** The leaf's copy rolls the transaction back, and the relay sends it again with the rows of the tables that have departed since. A root that became an
unpublished parent did not count as one, and the applier reported only retired tables.

**Fix.** Such a root departs too. While a transaction is in doubt, its retired partitions stay attached, also beside a published default partition, which would otherwise
receive their rows. The applier reports which of them are attached, and a row of another one stops the subscription until `resync --table`.
The later departure of an unpublished parent no longer replaces the record of its departure as a root.

**Cost.** Two fields in the protocol. A later row of the default partition in the range of such a partition is a conflict, whose repair SQL detaches that.

**Test.** `testbed/compat/testdata/former_roots.txt`.
