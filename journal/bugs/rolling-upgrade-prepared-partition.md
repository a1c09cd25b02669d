# A partition that was prepared during an upgrade from 0.1.0 lost its rows

**Found by** an independent test of deployments, by a model (`deployment/rolling_upgrade_loses_rows_of_prepared_partition`). Release 0.3.0 has it too.

**Symptom.** The subscriber silently lacked the partition and its row. In the variant `idle` it stopped for the missing partition.

**Cause.** A relay of 0.1.0 logs a PREPARE without its schema, so streams omit the rows of a new partition. Only that relay knows to require a copy at the verdict,
and the applier's own check of a verdict disregarded partitions.

**Fix.** A verdict with a new partition requires a copy unless the transaction was prepared with a schema change, adopted or skipped.

**Failed attempt** for the variant. Adding the table definitions that the upgraded log still lacks to each PREPARE and verdict with DDL did not help, and was undone.
Release 0.1.0 did not decode a partition's bound, and the query that completes the definitions cannot see a prepared transaction's partition.

**Fix** for the variant. At the commit of a transaction that 0.1.0 has prepared, the relay reads the bounds of its partitions by SQL. If that query fails, or the
commit is not visible within 10 s, the relay continues without them, and the operator creates the partition as under 0.1.0.

**Test.** The script.

**Cost.** One query for each verdict with a new partition. The relay reads the publisher's catalog once for each such transaction of 0.1.0.

`VARIANT=idle` also failed if the PREPARE preceded the relay's first commit after its upgrade; see [that fix](../decisions/incomplete-ddl-history.md#a-prepare-before-the-announcement).
