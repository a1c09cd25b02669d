# An applier wrote into the empty database that it refused

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** A restore into a replaced server had 235 errors, and its prepared transaction then counted as ended manually.

**Cause.** The applier created its store before a relay had refused its lack of a position.

**Fix.** Without a store, it first reads the slot's status. Unless that awaits a copy, it sends the stream request, and writes only if that is admitted.

**Rejected.** Always sending the request first, which creates a slot for a subscriber whose store cannot be created. Deciding from the status alone, after which the relay would not show `lost`. Neither was built.

**Test.** `adoption/running_applier_damages_restore.sh`, which now also counts the restore's errors.

**Cost.** A first applier needs a relay before it creates its schema, so it reports a missing privilege only then.
