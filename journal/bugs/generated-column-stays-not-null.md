# An unpublished generated column stayed NOT NULL

**Found by.** A test, by a model, of leads that an independent test of schema changes had left.

**Symptom.** After `DROP NOT NULL` on the publisher, a row whose generated value is NULL was a conflict.

**Cause.** The slice's definition listed NOT NULL only for published columns.

**Fix.** It also lists the generated columns that the subscriber computes, and the applier follows them.

**Test.** "unpublished generated column loses NOT NULL" in `missed_ddl.txt`.

**Cost.** None.
