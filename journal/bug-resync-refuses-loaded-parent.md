# `resync_refuses_loaded_parent` (open)

**Found by:** An independent test of operating procedures, by a model.

**Trigger:** the partitions of a table are published under their own names. pgfanout is uninstalled and installed again, and the operator runs resync, as status advises. CONTROL=1 publishes through the root.

**Symptom:** blocked: "table public.event: its name belongs to an object of the subscriber's own", with repair SQL that renames the parent. After that SQL the subscriber has no table event.

**Cause:** claimParent (apply/parents.go) runs before the partitions are claimed, and findClaimRefusal ignores isHandedOver for a parent with rows.

**Fix:** None yet.

**Test:** `testbed/bugs/procedures/resync_refuses_loaded_parent.sh`, which is expected to fail.
