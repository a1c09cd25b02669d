# A fillfactor stayed low during a stop

**Found by** an independent test of the applier, by a model (`applier/fillfactor_stays_low_during_stop`).

**Symptom.** It was never restored while a conflict lasted.

**Cause.** Each session started the delay again.

**Fix.** The delay belongs to the process, and each session applies it at its start.

**Test.** The script, which waits for that minute.

**Cost.** None.
