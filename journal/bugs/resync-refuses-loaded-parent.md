# A resync refused a parent whose partitions had rows

**Found by** an independent test of the operator's procedures, by a model (`procedures/resync_refuses_loaded_parent`).

**Symptom.** The `resync` that `status` advises for a subscriber with rows stopped with "its name belongs to an object of the subscriber's own".
The repair SQL renamed the parent, and no other was created.

**Cause.** A parent is claimed before its partitions, so their rows made it a hierarchy of the subscriber's own.

**Fix.** A published parent without rows of its own is handed over with any of its published partitions. The copy still checks each partition, and leaves the others alone.

**Rejected.** Handing over every parent by its name, which would take an unrelated local table.

**Test.** `testbed/compat/testdata/entering_partitions.txt`.

**Cost.** None.
