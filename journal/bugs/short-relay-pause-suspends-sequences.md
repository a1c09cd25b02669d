# A short pause of the relay suspended the sequences for a minute

**Found by** an independent test of the core, by a model (`core/short_relay_pause_suspends_sequences`).

**Symptom.** After a pause of 2 to 3 s, rows arrived at once, but the sequences stood still for 40 to 60 s.

**Cause.** The applier sleeps for 20 times the duration of a round, so that many tables cost little. That duration included the wait for the relay.

**Fix.** It uses the shorter of the last two rounds. An outage that spans two rounds can still cause the long sleep.

**Test.** That script, which failed in two of three runs before the fix. The finder's pause was longer, and often ended the session instead.

**Cost.** One more early round in each session.
