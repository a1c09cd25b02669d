# Relays decided on slots without their peers

**Found by:** An independent test of failovers, by a model: `failover/outdated_applier_loses_healthy_slot`,
`failover/lost_slot_streams_from_partitioned_relay`, `failover/applier_stays_on_partitioned_relay`,
`failover/resync_resets_slot_on_former_primary`, `failover/resync_leaves_relay_refusing_former_primary`.

**Symptom:** A replaced machine's applier lost its successor's slot. A partitioned relay served a lost slot, kept an applier, or reset a
slot on a former primary. A peer never learned of the choice of a former primary.

**Cause:** Each relay used only its own streams, its own copy of the slots and its own primary.

**Fix:** Peers exchange their slots. A slot with an admitted stream on any relay is not lost by a refusal. A relay without a primary takes
losses and `restart_lsn` from its peers. It changes no slot while a peer streams from a later timeline, and otherwise records the choice for
that peer.

**Test:** The scripts, which need several processes to fail.

**Cost:** Protocol: a relay's credential receives the slots.
