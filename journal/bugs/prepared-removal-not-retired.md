# A table that a prepared transaction removed from the publication was not retired

**Found by** an independent test of the subscriber's records, by a model (`prepared_removal_blocks_returning_table`).

**Symptom.** The table's return stopped the subscription with `foreign_rows`, although only the applier had written it.

**Cause.** A Prepare entry follows the committed publications, so only the verdict had the table's departure, and a verdict has no transaction in which to record it.

**Fix.** That verdict holds the stream, like any other whose slice differs from that of its PREPARE. The transaction then commits as an ordinary one, with the retirement.

**Test.** "a table that a prepared transaction has removed from the publication returns by a copy" in `testbed/compat/testdata/resent_prepares.txt`.

**Cost.** The stream pauses for a copy of no table, which needs the publisher.
