# An upgrade stopped a subscriber's own built-in subscription

**Found by:** An independent test of the relay's fixes, by a model: `ingest/upgrade_stops_downstream_builtin_subscription`.

**Symptom:** A subscriber published `FOR ALL TABLES`. After an upgrade from 0.3.0, its built-in subscriber failed at `pgfanout.checkpoints`.

**Cause:** Only the creation of the schema `pgfanout` looked for such slots, but migrations add tables and columns too.

**Fix:** The applier and the commands refuse every required migration beside such a slot, and `check` reports it before the upgrade.

**Test:** `TestUpgrade/*/downstream_slot`, which also runs the remedy.

**Cost:** Such a subscription is `blocked` after an upgrade until the publication is replaced, or the slot is in `ignored_logical_slots`.
