# Switching relays after an upgrade and a copy lost the slot

Found by an independent test of histories, by a model: `history/upgrade_of_two_relays_loses_slot`.

**Symptom.** The reason named a failover, although there was none.

**Cause.** Each relay adds its new definitions to its own next commit, so its log can have an entry that its peer lacks. A copy took that as its
anchor.

**Fix.** Such an entry has a reserved XID, and a copy takes the one before it.

**Test.** The script, which upgrades two relays.

**Cost.** None.
