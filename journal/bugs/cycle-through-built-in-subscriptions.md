# A cycle through two built-in subscriptions repeated a change

**Found by** an independent test of the known issues, by a model (`known/cycle_duplicates_publisher_rows`).

**Symptom.** The publisher had about 40 copies of a row before the subscription stopped.

**Cause.** Neither the relay nor the applier can read the third server. From the two that they can read, the cycle looks exactly like a cascade
of a built-in subscription, pgfanout and another logical consumer, and the applier assumed the cascade.

**Fix.** It stops with `possible_cycle` if a table comes from a built-in subscription, the subscriber publishes that table, and the subscriber has
a slot of `pgoutput`. The printed SQL accepts that pair of origin and slot. The migration accepts the pairs that an earlier release has served.
The statistical detector remains for a cycle that was accepted, or that more distant servers close later.

**Rejected.** Every probe that passes a built-in subscription changes a user's row. The origin timestamps of the publisher's commits would show the
cycle only after the first duplicate. `origin = none` proves nothing if another applier is part of the cycle.

**Test.** Three scenarios on cycles and cascades in `remedies.txt`. An upgrade of a running cascade from 0.3.0 was run once, and did not stop.

**Cost.** A new cascade of that shape stops until one statement is run, also when a consumer's slot is added later. A cycle that is closed while the
applier runs is found at its next check, after about a second, as one through a single built-in subscription is.
