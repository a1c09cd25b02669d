# Two stalls of the applier showed as streaming

**Found by** an independent test of the applier, by a model (`applier/cut_preview_connection_stalls_silently`, `applier/truncate_stalls_silently_under_short_queries`).

**Symptom.** Nothing was applied after the connection of a preview was cut, or while short queries locked two tables in both orders against a TRUNCATE.

**Cause.** The wait for a preview had no timeout, and only a single long lock wait counted as a cause.

**Fix.** That wait ends the session after 10 s, and recurring short lock waits are reported. The TRUNCATE still waits for a gap in those queries, because keeping its lock request would block them.

**Test.** The two scripts.

**Cost.** None.
