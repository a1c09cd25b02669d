# A copy hung beside the stream if one connection went silent

**Found by** an independent test of the core, by a model (`core/cut_copy_connection_stalls_beside_stream`).

**Symptom.** The network dropped the packets of one staging connection, or its backend was stopped. The subscription stayed `copying`, without an error, while another table received commits.

**Cause.** The monitor looked for silence only in the session as a whole. Writers of the stream wait for each other, so that suffices for them. None waits for a copy's writer.

**Fix.** The same rule also applies to each writer of a copy (`internal/apply/silence.go`). Its timeout grows with each restart until the copy commits.
The connection on which a copy creates its tables and records is not covered.

**Test.** That script, which failed before the fix, with a cut link and with a stopped backend.

**Cost.** A [slow link](slow-link-restarts-healthy-copy.md) can restart a copy until the timeout has grown, if its rows are sent by INSERT.
