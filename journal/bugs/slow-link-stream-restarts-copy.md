# A large transaction restarts a copy on a slow link

**Found by** an independent test of the last fixes, by a model.

**Symptom.** On a healthy link of 4 Mbit/s, an UPDATE of 2 MB beside the copy of a keyless table ends the session with "a connection to the subscriber has been silent for 10s".
The copy starts again from its first row. So does an UPDATE of 5 MB at 12 Mbit/s.

**Cause.** The stream's connection gets a seventeenth of the link. Socket buffers hide the progress of its write, and only COPY has a count of received bytes.
Since `checkStall` watches the stream apart from a copy, the copy's progress no longer covers that. The timeout returns to 10 s at each new position.

**State.** Open. `max_copy_connections = 1` avoids it.

**Test.** `testbed/bugs/copies/slow_link_stream_restarts_copy.sh`.
