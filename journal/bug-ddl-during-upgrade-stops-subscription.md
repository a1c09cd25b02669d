# DDL during an upgrade from 0.1.0 or 0.2.0 stops the subscription (open)

**Found by** an independent test of deployments, by a model.

**Symptom.** A CHECK whose drop is prepared, or not yet decoded, at the upgrade from 0.2.0 stays on the subscriber, and causes a conflict. A transaction that is prepared
at the upgrade from 0.1.0 blocks the subscription if it creates a partition or truncates a table.

**Cause.** Those releases recorded neither constraints nor such changes. The upgrade reads the definitions from the publisher's committed catalog, so no entry has the difference.

**Fix.** None was attempted. Each stop is explicit, and names the constraint or table.

**Test.** `deployment/ddl_during_upgrade_stops_subscription.sh`, which is expected to fail.

**Cost.** None.
