# `wait` reported the refusal of an applier that had exited

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Directly after the exit of an applier with a wrong `dsn`, `wait` exited with 3 although the correct one was starting.

**Cause.** The last report stays current for 2 s. If only a report showed the loss, `wait` outlasted it only for a slot without a confirmed position.

**Fix.** It outlasts, for 5 s, every loss of an existing slot that is not stored.

**Test.** `commands/wait_reports_refusal_of_exited_applier.sh`.

**Cost.** Such a loss ends `wait` up to 5 s later.
