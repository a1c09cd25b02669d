# `repair` skipped the table of the DDL to which it had yielded

**Found by** a model, from one failure of `TestComparisonsYieldToDDLOnThePublisher` on a loaded machine.

**Symptom.** `repair` exited with 1: "it has been altered since the subscriber's position".

**Cause.** The next attempt fenced the applier after 500 ms, before it had applied the DDL.

**Fix.** That attempt first waits until the applier has reached the publisher's position.

**Test.** `commands/repair_retries_before_applier.sh`.

**Cost.** Each repeated attempt on a stopped subscription takes 5 s longer.
