# A standby that was removed from the DSN kept the relay's slot

**Found by** a lead of an independent test of failovers, by a model; `failover/removed_standby_keeps_slot` confirmed it.

**Symptom.** The standby retained WAL up to `max_slot_wal_keep_size`. The runbook asked the operator to drop the slot.

**Cause.** The relay restarted with the new hosts, and never connected to the removed one again.

**Fix.** Before that restart it drops its slot on each removed standby. Every host of the new `dsn` must first answer as another server of the same publisher, so that neither a typing error nor a new address releases WAL.

**Rejected.** Storing the hosts, for a removal while the relay is stopped. It would have to store their passwords, or send the present one to a host that the operator has removed. That case, and a host that does not answer, still need `pg_drop_replication_slot`.

**Test.** The script, with its control and variant.

**Cost.** Such a restart takes up to 2 s longer.
