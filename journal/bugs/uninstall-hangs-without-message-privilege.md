# `uninstall` hangs if its role may not execute `pg_logical_emit_message`

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** While the publisher's synchronous standby was absent, `uninstall` removed the subscriber's schema and the physical slot, and then waited without a timeout or a message.

**Cause.** `RequireSynchronousStandby` returns nil on SQLSTATE 42501, and the commit that drops the publisher's schema has no timeout.

**State.** Open. With `EXECUTE` on that function, `uninstall` refuses and names the standby.

**Test.** `testbed/bugs/commands/uninstall_hangs_without_message_privilege.sh`.
