# A value of a row could dictate the repair SQL

**Found by** an independent test of the guards, by a model (`guards/row_value_becomes_repair_sql`).

**Symptom.** A value that the subscriber failed to parse was shown as a failure with its own repair SQL.

**Cause.** A statement that runs as an owner raises its failure by an invalid cast, and the applier found that by a fixed prefix in the error text.

**Fix.** The prefix has a random part for each process.

**Test.** "a rejected value is never taken for a failure of the applier" in `testbed/compat/testdata/subscriber_tables.txt`.

**Cost.** None.
