# A command moved to another host on the same timeline

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** Two standbys of a subscriber were promoted to one timeline. When the applier's host stopped during `verify --schema`, the command compared the other one, and exited with 0.

**Cause.** A command checked its first connection against the relays' record, and restricted the later ones only by their timeline's number.

**Fix.** On that timeline, it accepts only the host that it has checked.

**Test.** `failover/command_moves_to_equal_timeline.sh`.

**Cost.** If the `dsn` names one server by two addresses, a command fails when the first becomes unreachable, and must be repeated.
