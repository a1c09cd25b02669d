# A relay took its own second connection for another relay

**Found by:** An independent test of the fixes to relays, by a model: `relays/second_address_blocks_bootstrap_of_sole_relay`.

**Symptom:** With two addresses of the primary in `dsn`, a sole relay never recovered from the loss of its disk.

**Cause:** The new check for a relay of the same name expected one polling connection.

**Fix:** It expects one for each address that leads to the primary.

**Test:** The script.

**Cost:** None.
