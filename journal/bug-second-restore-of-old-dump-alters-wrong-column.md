# A second restore is undetected if its dump is from 0.3.0

**Found by** an independent test of restores, by a model (`adoption/second_restore_of_old_dump_alters_wrong_column`).

**Symptom.** A later rename or drop reaches the next column, which can be the subscriber's own.

**Cause.** Both restores give the table the same OID, and only this release writes the marker that shows a restore.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
