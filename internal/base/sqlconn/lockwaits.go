package sqlconn

// PostgreSQL's deadlock detector records each lock holder that it visits in an array with one element for each possible
// process, but it also visits prepared transactions. With more holders it writes beyond the array, and the server crashes.
// It runs in any backend that has waited for deadlock_timeout, also in one that has only queued behind the first waiter.
// A longer deadlock_timeout in one's own session is therefore no protection, and neither is a client that cancels the wait,
// because that client can be paused. See journal/decisions/lock-conflicts.md.

// CanOverflowDeadlockDetectorSQL is a condition: a lock can have more holders than the deadlock detector has room for.
// It uses no view, whose lock a prepared transaction would keep.
const CanOverflowDeadlockDetectorSQL = `(SELECT CASE WHEN pg_catalog.count(*) = 0 THEN false ELSE pg_catalog.count(*) +
	(SELECT pg_catalog.count(*) FROM pg_catalog.pg_stat_get_backend_idset())
		> pg_catalog.current_setting('max_connections')::int END FROM pg_catalog.pg_prepared_xact())`

// LimitLockWaitsSQL precedes the statements of a transaction that request a table lock which conflicts with writers.
// If CanOverflowDeadlockDetectorSQL holds, it lowers lock_timeout to a quarter of deadlock_timeout until the transaction ends.
const LimitLockWaitsSQL = `SELECT pg_catalog.set_config('lock_timeout', greatest(1, least(
		EXTRACT(epoch FROM pg_catalog.current_setting('deadlock_timeout')::interval) * 250,
		nullif(EXTRACT(epoch FROM pg_catalog.current_setting('lock_timeout')::interval) * 1000, 0)))::int::text, true)
	WHERE ` + CanOverflowDeadlockDetectorSQL
