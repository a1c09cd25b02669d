# A cut connection to the publisher blocks a copy until TCP gives up

**Found by** an independent test of the core, by a model (`recovery/cut_publisher_connection_blocks_copy`).

**Symptom.** The network drops the packets of a connection on which the relay reads a copy's ranges. The subscription is `blocked` with "the publisher sends no rows", and had not retried after 40 s.

**Cause.** Keepalives do not apply while data is unacknowledged, and that connection had no `TCP_USER_TIMEOUT`. A range has no timeout of its own.

**Fix.** Every SQL connection of `publisher.Host` has a `TCP_USER_TIMEOUT` of 15 s, the time after which keepalives already ended an idle one. Only Linux has that option.

**Cost.** An idle connection sends a keepalive every second instead of every five. A backend that does not read a query larger than the socket buffers for 15 s loses its connection, and the operation is retried. A copy whose backends were paused for 25 s continued without an error.

**Test.** That script.
