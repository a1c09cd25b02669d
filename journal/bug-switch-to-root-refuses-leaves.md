# Turning on publish_via_partition_root stops at a tree that the operator has created (open)

**Found by** an independent test of partition trees, by a model.

**Symptom.** The copy stops with "it is not empty on the subscriber", although the subscription has written every row. The printed `resync --table` resumes it.

**Cause.** A parent counts as replicated only if the applier has created it (`tableHistorySQL`).

**Attempt.** Counting it also if every leaf is a fully published table of the slice passed the script, kept subscriber-only values, and still stopped at a local partition.
It was not kept, because two scenarios require this stop: "partition root is switched on and off" and "parent that the operator has provided becomes a published root with a filter".

**Test.** `testbed/bugs/trees/switch_to_root_refuses_replicated_leaves.sh`, which is expected to fail.
