# Uninstall ignored a running relay and another configuration

**Found by.** An independent test of the operator's tools, by a model (`operator/uninstall_ignores_relay_that_refuses_command`,
`tools/uninstall_removes_other_configuration`).

**Symptom.** `uninstall` removed the slots under a relay that refused its request, and those of another configuration.

**Cause.** Any error counted as a stopped relay, and nothing compared the publisher's relays with the file.

**Fix.** A relay is stopped only if nothing accepts a connection at its address and the publisher has no connection of a relay. One of the registered
relays must be in the file.

**Test.** `TestUninstallRequiresProofThatTheRelaysHaveStopped`.

**Cost.** None.

That first refused a file whose relay was renamed. A slot of one of its subscriptions now suffices too, and `--force` overrides the check.
