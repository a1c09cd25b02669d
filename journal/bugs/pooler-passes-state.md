# A connection pooler passed results and settings to other clients

**Found by** an independent test of the applier and of clients, by a model (`applier/pooler_client_receives_applier_results`, `clients/refused_pooler_keeps_applier_settings`, `freight/pool_of_six_never_completes_copy`).

**Symptom.** Another client received the results of a killed applier, or kept the settings of a refused one. The documented pool of 6 completed no copy.

**Cause.** PgBouncer 1.18 reuses a backend after any Sync. The settings preceded the test of the pool mode. A copy needed seven connections.

**Fix.** A pooled writer has one outstanding Sync. The first connection to a pool tests its mode before any setting. Behind a pooler a paused stream closes its follower, and an exhausted pool pauses the stream for a copy.

**Test.** The three scripts.

**Cost.** A pooled writer waits for one round trip between its runs.
