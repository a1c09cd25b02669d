# A slow transaction restarted without end

**Found by** an independent test of the applier and of the known issues, by a model (`applier/slow_prepare_restarts_forever`, `applier/slow_link_never_passes_transaction`, `known/recurring_local_attach_stalls_silently`).

**Symptom.** A PREPARE of over 70 s, 3 MB over a slow link, and a transaction beside recurring local DDL never committed.

**Cause.** Each attempt met the same limit: of polls on the server, of silence, or of an unchanged definition.

**Fix.** The server polls without a limit, and the applier no longer counts that as work; without `track_activities` the limit is ten times the former. The silence timeout doubles at the same position. A changed table interrupts a transaction once, and a replay excludes `ATTACH PARTITION`.

**Test.** The three scripts.

**Cost.** None.

`applier/slow_link_never_passes_transaction` later failed once under load: with a doubled timeout it needed three attempts, and about 70 of its 90 s. The timeout now grows fourfold, up to the same limit.
So a second silent connection at the same position ends its session only after 40 s instead of 20 s.
