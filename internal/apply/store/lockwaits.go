package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// StatementLockTypes lists, as SQL, the types of the locks that are released within a statement.
const StatementLockTypes = "('extend', 'page', 'spectoken')"

// lockMode is a value of pg_locks.mode.
type lockMode string

// lockConflicts is the table "Conflicting Lock Modes" of PostgreSQL's manual. Its columns are in the order of its rows.
var lockConflicts = []struct {
	mode      lockMode
	conflicts string
}{
	{"AccessShareLock", ".......X"},
	{"RowShareLock", "......XX"},
	{"RowExclusiveLock", "....XXXX"},
	{"ShareUpdateExclusiveLock", "...XXXXX"},
	{"ShareLock", "..XX.XXX"},
	{"ShareRowExclusiveLock", "..XXXXXX"},
	{"ExclusiveLock", ".XXXXXXX"},
	{"AccessExclusiveLock", "XXXXXXXX"},
}

func (m lockMode) conflictsWith(other lockMode) bool {
	for _, row := range lockConflicts {
		for index, column := range lockConflicts {
			if row.mode == m && column.mode == other {
				return row.conflicts[index] == 'X'
			}
		}
	}
	return false
}

// lock is a lock that is held or awaited.
type lock struct {
	tag  string // identifies the object
	mode lockMode
}

// LockWait is a backend's wait for a lock.
type LockWait struct {
	PID      int64
	Duration time.Duration
	// BlockingPIDs has the holders of the lock and the waiters that precede this one. A prepared transaction has PID 0.
	BlockingPIDs []int64
	// Holders has the virtual transaction IDs of the lock's other holders.
	Holders []string
	// Table is the table whose lock or row is awaited, if that is known.
	Table schema.TableName
	// IsForTable reports that the lock is that of a table or an index.
	IsForTable bool
	// AutovacuumDelay is the time after which the server cancels the only holder, or 0 unless that is autovacuum.
	AutovacuumDelay time.Duration

	// BlockingLSNs has the subscription's prepared transactions that hold the lock in a conflicting mode.
	BlockingLSNs []pg.LSN
	// IsOrdering reports a lock with which the subscription orders its transactions.
	IsOrdering bool

	lock
	advisoryKey int64
}

// ExcludesReaders reports whether the requested lock blocks queries.
func (w *LockWait) ExcludesReaders() bool { return w.IsForTable && w.mode == "AccessExclusiveLock" }

const lockWaitsSQL = `
	WITH locks AS MATERIALIZED (SELECT *, ` + lockTagExpression + ` AS tag FROM pg_catalog.pg_locks l
		WHERE pid IS NOT NULL AND locktype NOT IN ` + StatementLockTypes + `)
	SELECT pid, coalesce(pg_catalog.clock_timestamp() - waitstart, '0'), blocking_pids,
		ARRAY(SELECT virtualtransaction FROM locks WHERE tag = l.tag AND granted AND pid <> l.pid),
		coalesce((SELECT pg_catalog.json_build_object('namespace', nspname, 'name', relname)
			FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
			WHERE c.oid = coalesce(l.relation, (SELECT relation FROM locks WHERE pid = l.pid AND locktype = 'tuple' LIMIT 1))), '{}'),
		CASE WHEN blocking_pids <@ ARRAY(SELECT pid FROM pg_catalog.pg_stat_activity WHERE usesysid IS NULL)
			THEN pg_catalog.current_setting('deadlock_timeout') ELSE '0' END::interval,
		tag, mode, locktype = 'relation', CASE WHEN ` + advisoryLockCondition + ` THEN ` + lockKeyExpression + ` ELSE 0 END
	FROM locks l, pg_catalog.pg_blocking_pids(pid) blocking_pids WHERE NOT granted`

// ListLockWaits returns the waits of all backends by PID, without their BlockingLSNs and IsOrdering.
func ListLockWaits(ctx context.Context, conn *pgx.Conn) (map[int64]*LockWait, error) {
	waits := map[int64]*LockWait{}
	var w LockWait
	rows, _ := conn.Query(ctx, lockWaitsSQL)
	_, err := pgx.ForEachRow(rows, []any{&w.PID, &w.Duration, &w.BlockingPIDs, &w.Holders, &w.Table, &w.AutovacuumDelay, &w.tag, &w.mode, &w.IsForTable, &w.advisoryKey}, func() error {
		if len(w.BlockingPIDs) > 0 {
			waits[w.PID] = new(w)
		}
		w = LockWait{}
		return nil
	})
	return waits, err
}

// ListLockWaits returns the waits of all backends by PID, as they concern the subscription.
func (id ID) ListLockWaits(ctx context.Context, conn *pgx.Conn) (map[int64]*LockWait, error) {
	waits, err := ListLockWaits(ctx, conn)
	var blocked []*LockWait
	for _, wait := range waits {
		wait.IsOrdering = wait.advisoryKey != 0 && wait.advisoryKey&^(1<<(lockValueBits+lockKindBits)-1) == id.getLockKey(0, 0)
		// A trigger's key can look the same. The subscription awaits a prepared transaction only in shared mode.
		if slices.Contains(wait.BlockingPIDs, 0) && (wait.mode != "ShareLock" || wait.advisoryKey&^lockValueMask != id.getLockKey(lockPrepare, 0)) {
			wait.IsOrdering = false
		}
		if !wait.IsOrdering && slices.Contains(wait.BlockingPIDs, 0) {
			blocked = append(blocked, wait)
		}
	}
	if err != nil {
		return nil, err
	}
	return waits, (&Store{Conn: conn, ID: id}).setBlockingLSNs(ctx, blocked)
}

func (s *Store) setBlockingLSNs(ctx context.Context, waits []*LockWait) error {
	if len(waits) == 0 {
		return nil
	}
	adoptedLSNs, err := s.mapAdoptedLSNs(ctx)
	if err != nil {
		return err
	}
	waitsByTag := map[string][]*LockWait{}
	for _, wait := range waits {
		waitsByTag[wait.tag] = append(waitsByTag[wait.tag], wait)
	}
	holders, err := s.ID.listLockHolders(ctx, s.Conn, adoptedLSNs, lockTagExpression+" = ANY ($1)", slices.Collect(maps.Keys(waitsByTag)))
	for lsn, holder := range holders {
		for _, held := range holder.selectedLocks {
			for _, wait := range waitsByTag[held.tag] {
				if wait.mode.conflictsWith(held.mode) {
					wait.BlockingLSNs = append(wait.BlockingLSNs, lsn)
				}
			}
		}
	}
	return err
}

// blockedDDLSQL selects the table locks that DDL needs while it waits for a prepared transaction. A CONCURRENTLY
// command holds a weak lock, and waits for each user of its table in turn.
const blockedDDLSQL = `WITH blocked AS MATERIALIZED (SELECT pid FROM pg_catalog.pg_stat_activity WHERE 0 = ANY (pg_catalog.pg_blocking_pids(pid)))
	SELECT ` + lockTagExpression + `, CASE WHEN granted THEN 'AccessExclusiveLock' ELSE mode END FROM pg_catalog.pg_locks l
	WHERE EXISTS (TABLE blocked) AND pid = ANY (ARRAY(TABLE blocked)) AND locktype = 'relation' AND CASE WHEN granted
		THEN mode = 'ShareUpdateExclusiveLock' ELSE mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock') END`

// ListBlockingDDL returns the subscription's prepared transactions for which another process's DDL waits, and the
// result of listDuplicatePrepares.
func (s *Store) ListBlockingDDL(ctx context.Context) (lsns []pg.LSN, err error) {
	if lsns, err = s.listDuplicatePrepares(ctx); err != nil {
		return nil, err
	}
	rows, _ := s.Conn.Query(ctx, blockedDDLSQL)
	waits, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*LockWait, error) {
		wait := &LockWait{}
		return wait, row.Scan(&wait.tag, &wait.mode)
	})
	if err == nil {
		err = s.setBlockingLSNs(ctx, waits)
	}
	for _, wait := range waits {
		lsns = append(lsns, wait.BlockingLSNs...)
	}
	return lsns, err
}

// HasUnlockedParent reports whether a prepared transaction lacks the lock of pgfanout.lock_partition_parent on a table for
// which it has called that, or on which it holds the lock of ATTACH PARTITION.
func (s *Store) HasUnlockedParent(ctx context.Context, prepareLSN pg.LSN) (bool, error) {
	holders, err := s.ID.listLockHolders(ctx, s.Conn, nil, `locktype = 'relation' AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')
		AND relation = ANY (ARRAY(SELECT partrelid FROM pg_catalog.pg_partitioned_table))
		OR CASE WHEN locktype = 'advisory' AND objsubid = 1 AND classid::int8 << 32 = $1 THEN NOT EXISTS (SELECT FROM pg_catalog.pg_locks held
			WHERE held.virtualtransaction = l.virtualtransaction AND held.relation = l.objid AND held.mode = 'AccessExclusiveLock') END`,
		ID(0).getLockKey(lockOmittedParent, 0))
	holder := holders[prepareLSN]
	return err == nil && holder != nil && slices.ContainsFunc(holder.selectedLocks, func(held lock) bool {
		return !slices.Contains(holder.selectedLocks, lock{tag: held.tag, mode: "AccessExclusiveLock"})
	}), err
}

// ListExclusivePrepares returns the prepare LSNs of the subscription's transactions that keep a table from being read.
func (s *Store) ListExclusivePrepares(ctx context.Context) (lsns []pg.LSN, err error) {
	holders, err := s.ID.listLockHolders(ctx, s.Conn, nil, "locktype = 'relation' AND mode = 'AccessExclusiveLock'")
	for lsn, holder := range holders {
		if len(holder.selectedLocks) > 0 {
			lsns = append(lsns, lsn)
		}
	}
	return lsns, err
}

// ListPreparedWriters returns the prepare LSNs of the subscription's transactions that have written a table or its partition tree.
func (s *Store) ListPreparedWriters(ctx context.Context, table pg.OID) (lsns []pg.LSN, err error) {
	adoptedLSNs, err := s.mapAdoptedLSNs(ctx)
	if err != nil {
		return nil, err
	}
	holders, err := s.ID.listLockHolders(ctx, s.Conn, adoptedLSNs, `CASE WHEN pid IS NULL AND locktype = 'relation' AND mode NOT IN ('AccessShareLock', 'RowShareLock') THEN
		coalesce(pg_catalog.pg_partition_root(relation)::oid, relation) = coalesce(pg_catalog.pg_partition_root($1::oid)::oid, $1) END`, table)
	for lsn, holder := range holders {
		if len(holder.selectedLocks) > 0 {
			lsns = append(lsns, lsn)
		}
	}
	slices.Sort(lsns)
	return lsns, err
}
