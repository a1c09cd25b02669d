# verify succeeded although a parent had other rows than the publisher's

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** After `skip` of a transaction with `DETACH PARTITION`, or after a local detach, `verify` exited with 0.

**Cause.** It compared only the tables that store rows. `verify --schema` reported the local detach, and no command the skipped one.

**Fix.** Without `--table`, `verify` compares the replicated tables below each published parent that the subscription follows, prints the remedy, and exits with 7.
Empty, kept and local partitions are no difference. A finding must recur in two new sessions, because the subscriber may be ahead of the first one's catalog.

**Test.** `testbed/compat/testdata/misattached_partitions.txt`.

**Cost.** One query for each parent.

**Limit.** The comparison of a stopped subscriber omits parents, and inheritance between tables of the slice is not compared.
