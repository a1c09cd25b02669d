# The DELETE in place of a TRUNCATE ran an owner's code as the applier's role

**Found by** a review of the confinement, by a model.

**Symptom.** A table that only the subscriber references by a foreign key is emptied by DELETE, and the referencing tables are then read. Planning
both statements called the functions of their indexes as the applier's role.

**Cause.** Only a TRUNCATE with triggers ran in an executor.

**Fix.** The DELETE of a table with code runs in its owner's executor. The referencing tables are read by `pgfanout.has_matching_rows`, unless their files are empty.

**Rejected.** `pgfanout.query_as_owner` for the DELETE. It reads catalogs, whose locks a prepared transaction would keep.

**Test.** "the DELETE in place of a TRUNCATE and its check run as the owners" in `testbed/compat/testdata/owner_statements.txt`.

**Cost.** A referencing table with such functions that has only dead rows counts as not empty if its owner has no executor. `VACUUM` or `TRUNCATE` of it ends that stop.
