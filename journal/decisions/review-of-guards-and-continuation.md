# An independent review of guards, confinement, stream replacement and commands

## Cases

- About 60 scenarios with tables of an application's role: partitions, replicated and prepared DDL, copies, `repair`, extension types,
  unusual database settings, PgBouncer, PostgreSQL 15, the minimal role, `REASSIGN OWNED` and `VACUUM FULL`.
- Data of 59b1c9e with a pending prepared transaction, followed by `pg_upgrade` or `pg_dumpall` from 15 to 18.
- Two relays that were killed alternately for 70 s, under prepared and large transactions, DDL and moving unique values.
  The two appliers replaced 101 streams, no reader saw a partial transaction, and both converged.
- The same with `VACUUM`, concurrent index builds, `ATTACH` or `DETACH PARTITION` on the subscribers twice a second.
  Guards failed 117 times, and both converged. `status` briefly showed `blocked` four times.

## Findings

| Fault | Fix |
|---|---|
| A prepared transaction that had created an executor blocked the creation of the next, and with it the stream | Executors are created outside the stream's transactions |
| A function in the default of a published column stopped a table with `FORCE ROW LEVEL SECURITY` | No statement plans that default |
| The remedy for a schema that the entry had created failed, since the stop rolled the schema back | The SQL creates it |
| A login with `ALTER ROLE ... SET role` was told to grant a role to itself | The current role counts |
| `pg_upgrade` refused every subscriber for a column of type `regnamespace` | The column was unused |
| After a dump and restore, the OIDs in the records of columns could identify other tables | The records are discarded |
| A writer that repeats a change and awaits it was stopped as a cycle, on any table | Only tables with a built-in origin are probed |
| `repair` replaced a row whose equal key had another text | It updates the key |
| `status` lost `error_lsn` while a command fenced the applier | A stop lasts until the next progress |
| `promote` did not mention skipped transactions | It warns |

## What remains

- DDL on the subscriber restarts the current transaction, as in 59b1c9e. One that takes longer than the interval between two local `ATTACH PARTITION` never ends.
- The code of a partition runs as the owner of the published root, even if the partition has another owner.
- After a dump and restore, a retired column counts as the subscriber's own. Reusing its name stops the subscription, with a remedy.
- A login with `ALTER ROLE ... SET role` cannot terminate its own backends, so `repair` fails while its applier runs.
- An executor outlasts `promote`, so `DROP ROLE` needs `DROP OWNED` first.
