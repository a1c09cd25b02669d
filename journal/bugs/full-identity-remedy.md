# The printed remedy made the publisher reject every UPDATE

Found by an independent test of the freight workload, by a model: `freight/toast_remedy_rejects_publisher_updates`.

**Symptom.** `status` advised `REPLICA IDENTITY FULL` for a missing TOAST value, although another publication had a column list for the table.

**Cause.** The remedy considered only the subscription's own publications.

**Fix.** It is printed only if no publication of UPDATE or DELETE has a column list for the table or, from PostgreSQL 18, omits a generated column,
either at the failure or at the end of the log. Otherwise the code is `incomplete_row`, whose remedy is `resync --table`. WAL lacks the value, so a
committed move still stops.

**Later.** A missing TOAST value [no longer stops](../decisions/toast-values.md) a subscription, so only a missing replica identity still prints that remedy.

**Cost.** None.
