# The subscriber's schema `pgfanout` stopped its own built-in subscribers

**Found by** an independent test of the operator's tools, by a model (`store_stops_builtin_subscription_of_subscriber`).

**Symptom.** After `adopt` of the first link of a chain, the second failed for good at a missing table `pgfanout.*`.

**Cause.** Only the publisher's slots were examined before tables were created under a `FOR ALL TABLES` publication.

**Fix.** The same query precedes the first store and the placeholders on a subscriber, and `check` runs it.

**Rejected.** The same refusal before a migration: it would stop a working deployment whose consumer accepts new tables. The changelog has that step.

**Test.** `TestAdoptRefusesToStopTheSubscribersOwnSubscribers`, which also runs the remedy.

**Cost.** A first start on a subscriber with such a slot needs `ignored_logical_slots` if its consumer is unaffected.
