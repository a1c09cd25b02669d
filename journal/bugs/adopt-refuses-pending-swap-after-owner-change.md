# `adopt` refuses a pending swap after an unrelated change of the table

**Found by** an independent test of regressions, by a model.

**Symptom.** A table had got another owner, or a column a default, after the built-in copy. The publisher alone then replaced and dropped it while the built-in subscription
was disabled. `adopt` refused, and its remedy is a `resync` of the whole slice. Before commit 9bb302e0 it adopted the subscriber, and the applier followed the DDL.

**Cause.** For an object that the publisher has dropped, `refuseReusedNames` takes any update of the former name's catalog row as sufficient.
It does not examine whether the successor still has its former name, or is missing.

**Status.** Open.

**Test.** `testbed/bugs/adoption/adopt_refuses_pending_swap_after_owner_change.sh`.
