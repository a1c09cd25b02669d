# Waiting in SQL

## Problem

An application could wait for its own write only by running `pgfanout wait`. A commit outside the slice reached the subscriber as a heartbeat after about 69 ms (an earlier prototype), because the relay
writes one every 20 ms and the applier commits one every 100 ms.

## The position

| Option | Result |
|---|---|
| A column `visible_lsn` in `pgfanout.positions` | Rejected. The migration needs an exclusive lock, and a transaction that an early release has prepared can hold a lock on that table. |
| A second row for each batch | Rejected: another statement in every batch. |
| **Parse the record's first three varints; a second row only while a copy or a resent PREPARE is pending** | Taken. A complete subscription writes nothing more. |

A record does not show whether the verdicts that follow its commit have run. The sequencer therefore counts a record with verdicts as an unrecorded position, and writes one further record if no entry follows.
A first idea, an extra record at the start of each session, would have cleared the report of a conflict at each retry.

## The delay

An earlier prototype sent all heartbeats at once, which raised an idle subscriber from 20 to 404 transactions a second; that was not repeated. Now a caller that must wait sends `NOTIFY`. The connection that follows
sequences listens, so no connection is added. For one second the relay then writes a heartbeat after all received WAL, and the applier commits one after 2 ms. The notification carries no LSN, because a
distant one from any role would hide the others.

In `TestWaiterSeesItsCommitsAndPreparesThroughKills`, a quarter of the waits are for a commit outside the slice. Their common median was 2.8 ms, in one run on a shared machine.

`wait_for_lsn` is a procedure because a function keeps its snapshot: under `REPEATABLE READ` it would never see the commit. It always commits first, so that a call inside a transaction block fails every time, and not only behind a lag.

## Privileges

Calling a function needs `USAGE` on its schema. The [executors](confinement-roles.md) were safe only because their owners lacked that: `ALTER FUNCTION ... SECURITY INVOKER` or `SET SCHEMA` can race with the check of the function's `xmin`.
They moved to `pgfanout_executors`. The documented minimal role cannot create a schema, so the applier then keeps the former layout, grants nothing, and `check` prints the statement.

Default privileges on the store's tables had no effect without `USAGE`, so the applier revokes each grant whose role has no `USAGE` of its own. The other functions keep `EXECUTE` for `PUBLIC`. They run with their caller's privileges, and revoking it would have stopped a
second applier's role that is granted access later.

## Independent test

A model that had not written the code checked 39,000 waits for commits, PREPAREs and verdicts by an ordinary role, under freight load on PostgreSQL 15 and 18. The faults were takeovers of appliers, crashes and failovers of the subscriber,
`resync`, `skip` and `repair`; some waits ran on the subscriber's standby. None returned early, nor did a wait for an added table or a refused PREPARE. On an idle subscription the median was about 3 ms, inside and outside the slice (single runs on a busy machine).
The executors' schema survived an upgrade from 0.4.0 with a transaction in doubt, restores of a dump (also with `--no-owner`, `--no-acl`, or without that schema), and `uninstall`.

- Default privileges on the store's sequences took effect with the public `USAGE`, so a role could reset them; so did those on other tables of the schema, such as a cascading publisher's. The revocation now covers every relation of the schema.
- A wait for `pg_current_wal_insert_lsn()` took 10 s to over 20 s on a quiet publisher with an open transaction, because nothing flushed its WAL. The manual's query now takes a transaction ID, and the wait took at most 0.2 s.
- Not fixed: any role can now create an object that depends on a function or row type of the schema. PostgreSQL checks only `USAGE` on the schema when a view names a function. `uninstall` then fails and names the object, and a later migration must expect the same.
