# A resync of partitions stopped after a type had changed

**Found by** an independent test of random histories, by a model (`ledger/resync_fails_at_renamed_type_of_partitions`, `ledger/resync_advises_detaching_converted_partitions`).

**Symptom.** The copy stopped with "type does not exist", or advised a `DETACH PARTITION` that the publisher had never run.

**Cause.** The change of the parent renamed the type, and the tables kept their models with its former name. A retry that follows all definitions sent each partition in its own message,
so its siblings seemed not to be converted.

**Fix.** After a type is renamed, the copy follows all definitions and loads the tables in its own transaction. The replicated partitions of a tree share one message.

**Test.** "resync follows the changed types of partitions" in `testbed/compat/testdata/partition_retention.txt`.

**Cost.** None.
