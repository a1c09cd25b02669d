# `drop` failed halfway without the publisher's synchronous standby

**Found by** an independent test of the commands, by a model, as a lead. It was then reproduced.

**Symptom.** `drop` exited with a timeout that did not name the standby, but had ended the subscription.

**Cause.** It deletes the subscriber's position before it has a relay delete the slot, and that commit awaits the standby.

**Fix.** It first has a relay run the check that precedes `resync`, and refuses if the standby does not confirm. `--force` omits that. An unreachable publisher is still no reason to refuse,
so that the subscriber's prepared transactions can end; the slot then remains until the next `drop`, as it does if the standby fails just after the check.

**Test.** `commands/drop_without_synchronous_standby.sh`.

**Cost.** A new request of the protocol, and one more commit if `synchronous_standby_names` is set.

**The same in `uninstall`.** Another independent test, by a model, found that it removed the slots and the subscribers' schemas, and then waited without a message.
It now runs that check before any removal, also with `--force` (`commands/uninstall_hangs_without_synchronous_standby.sh`).
