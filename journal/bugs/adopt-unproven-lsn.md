# `adopt --lsn` accepted any position

**Found by** an independent test of the documented limits, by a model (`known/adopt_accepts_later_lsn`).

**Symptom.** With the publisher's current LSN in place of the backup's, the commits in between never arrived, and `wait` exited
with 0.

**Cause.** The LSN was only compared with the end of the publisher's WAL.

**Fix.** The subscriber must be a physical copy that left the publisher's timeline at that LSN, or else have the rows of that
position.

**Rejected.** `pg_last_wal_replay_lsn()` alone is no proof, because after a crash it is the end of the subscriber's own WAL. It
serves only a role that cannot read the timeline's history, and only if the server has received WAL since its start.

**Test.** `TestAdoptRefusesAnLSNAfterTheBackup`, `TestAdoptComparesTheRowsOfALogicalCopy`.

**Cost.** A subscriber that is no promoted base backup is compared row by row before its adoption, and is refused if it cannot be
compared.
