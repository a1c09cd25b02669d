# A cycle through two built-in subscriptions repeats a change (open)

**Found by** an independent test of the known issues, by a model (`known/cycle_duplicates_publisher_rows`).

**Symptom.** The publisher has about 40 copies of a row before the subscription stops.

**Cause.** Neither the relay nor the applier can read the third server, so the cycle is found only by its effect.

**Fix.** None. From the two servers that pgfanout can read, the cycle looks exactly like a chain of a built-in subscription, pgfanout and another logical consumer. A refusal would stop every such chain.

**Test.** The script, which fails.

**Cost.** None.
