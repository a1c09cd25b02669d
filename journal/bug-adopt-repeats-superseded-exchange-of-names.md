# After `adopt`, the applier repeats an exchange of names that later DDL hides

**Found by** an independent test of the fixes of commands, by a model (`cutover/adopt_repeats_superseded_exchange_of_names`).

**Symptom.** Two tables exchange their names on both servers while the built-in subscription is disabled, and the publisher then drops or renames one. After `adopt`, a table has the other's rows, and `wait` succeeds.
Two partitions below a published root need no later DDL. Release 0.3.0 passes the default variant.

**Cause.** `listNameReuses` compares the position only with the publisher's present catalog, and omits partitions.

**Open.** The refusal of a plain exchange was the attempt. Reading each rename from the change log was not built.

**Test.** That script, as an expected failure.
