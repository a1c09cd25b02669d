# A scenario closes a cycle again while a row is still in it

**Finder.** A run of CI.

**Symptom.** "remedy of a cycle through two built-in subscriptions that was accepted as a cascade" ended with `{1,2}` instead of `{2}`. The subscriber equaled the publisher.

**Cause,** inferred from the logs. The scenario created the last subscription again 0.2 s after the applier had resumed, without waiting for the third database.
The last `INSERT` reached that one after the new slot, and circulated beside the `TRUNCATE`.

**Fix.** The scenario waits until the third database has confirmed the subscriber's position. Its assertions are unchanged.

**Cost.** None.

**Test.** That scenario, in `remedies.txt`.
