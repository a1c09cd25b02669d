package store

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
)

// ListOwnTransactions returns the subscription's prepared transactions, by prepare LSN.
func (s *Store) ListOwnTransactions(ctx context.Context) (map[pg.LSN]order.OwnTransaction, error) {
	holders, err := s.ID.listLockHolders(ctx, s.Conn, nil, "false")
	transactions := make(map[pg.LSN]order.OwnTransaction, len(holders))
	for lsn, holder := range holders {
		transactions[lsn] = holder.OwnTransaction
	}
	return transactions, err
}

// ArePreparedOutsideTree reports whether the transaction of each of prepareLSNs is prepared, and has no lock in the partition tree of table.
func (s *Store) ArePreparedOutsideTree(ctx context.Context, prepareLSNs []pg.LSN, table pg.OID) (bool, error) {
	holders, err := s.ID.listLockHolders(ctx, s.Conn, nil,
		"CASE WHEN pid IS NULL AND locktype = 'relation' THEN pg_catalog.pg_partition_root(relation) = pg_catalog.pg_partition_root($1::oid) END", table)
	return err == nil && !slices.ContainsFunc(prepareLSNs, func(lsn pg.LSN) bool { return holders[lsn] == nil || holders[lsn].selectedLocks != nil }), err
}

// lockHolder is a prepared transaction with some of its locks.
type lockHolder struct {
	order.OwnTransaction
	xid                pg.XID
	writesMarkers      bool
	keys, identityKeys []int64 // of its advisory locks
	selectedLocks      []lock
}

// preparedLocksSQL selects the locks that identify a prepared transaction, and those that meet a condition. The
// planner has no statistics on pg_locks, and joins it in quadratic time, so the caller groups the rows.
const preparedLocksSQL = `SELECT virtualtransaction, coalesce(transactionid, '0'), coalesce(` + lockKeyExpression + `, 0),
		locktype = 'advisory' AND objsubid = 1 AND mode = 'ExclusiveLock', locktype = 'advisory' AND objsubid = 2,
		writes_markers IS TRUE, CASE WHEN is_selected THEN ` + lockTagExpression + ` ELSE '' END, mode
	FROM pg_catalog.pg_locks l, LATERAL (SELECT relation = 'pgfanout.markers'::regclass AND mode = 'RowExclusiveLock', %s) flags (writes_markers, is_selected)
	WHERE pid IS NULL AND (locktype IN ('advisory', 'transactionid') OR writes_markers OR is_selected)`

// listLockHolders returns the subscription's prepared transactions by prepare LSN, with their rows of pg_locks
// that meet condition. Any application can take an advisory lock, but only an applier writes pgfanout.markers.
func (id ID) listLockHolders(ctx context.Context, conn *pgx.Conn, adoptedLSNs map[pg.XID]pg.LSN, condition string, arguments ...any) (map[pg.LSN]*lockHolder, error) {
	var xids []pg.XID
	err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT transaction::text::int8 FROM pg_catalog.pg_prepared_xacts WHERE database = pg_catalog.current_database() ORDER BY 1)").Scan(&xids)
	if err != nil || len(xids) == 0 {
		return nil, err
	}
	holders := map[string]*lockHolder{}
	var virtualTransaction string
	var xid pg.XID
	var key int64
	var isKey, isIdentityKey, writesMarkers bool
	var selected lock
	rows, _ := conn.Query(ctx, fmt.Sprintf(preparedLocksSQL, condition), arguments...)
	_, err = pgx.ForEachRow(rows, []any{&virtualTransaction, &xid, &key, &isKey, &isIdentityKey, &writesMarkers, &selected.tag, &selected.mode}, func() error {
		if holders[virtualTransaction] == nil {
			holders[virtualTransaction] = &lockHolder{}
		}
		holder := holders[virtualTransaction]
		switch _, isPreparedXID := slices.BinarySearch(xids, xid); {
		case isPreparedXID:
			holder.xid = xid
		case isKey:
			holder.keys = append(holder.keys, key)
		case isIdentityKey:
			holder.identityKeys = append(holder.identityKeys, key)
		case writesMarkers:
			holder.writesMarkers = true
		}
		if selected.tag != "" {
			holder.selectedLocks = append(holder.selectedLocks, selected)
		}
		return nil
	})
	own := make(map[pg.LSN]*lockHolder, len(holders))
	if err != nil {
		return nil, err
	}
	ownLSNs := map[pg.XID]pg.LSN{} // without the adopted transactions
	for _, holder := range holders {
		key, identity := holder.findPrepareLock()
		lsn := pg.LSN(key&lockValueMask) * lsnAlignment
		if adoptedLSN, isAdopted := adoptedLSNs[holder.xid]; isAdopted {
			own[adoptedLSN] = holder
		} else if holder.xid != 0 && holder.writesMarkers && key == id.getPrepareLockKey(lsn) {
			holder.Identity = identity
			own[lsn], ownLSNs[holder.xid] = holder, lsn
		}
	}
	gids, err := readPreparedGIDs(ctx, conn, slices.Collect(maps.Keys(ownLSNs)))
	for xid, lsn := range ownLSNs {
		if gid, isPrepared := gids[xid]; own[lsn] == nil || own[lsn].xid != xid {
			continue // see listDuplicatePrepares
		} else if own[lsn].GID = gid; !isPrepared {
			delete(own, lsn)
		}
	}
	return own, err
}

// readPreparedGIDs reads no GID of another client, which may have no equivalent in the connection's encoding.
func readPreparedGIDs(ctx context.Context, conn *pgx.Conn, xids []pg.XID) (map[pg.XID]string, error) {
	gids := map[pg.XID]string{}
	var xid pg.XID
	var gid string
	rows, _ := conn.Query(ctx, "SELECT transaction, gid FROM pg_catalog.pg_prepared_xacts WHERE (transaction::text::int8 IN (SELECT pg_catalog.unnest($1::int8[]))) IS TRUE", xids)
	_, err := pgx.ForEachRow(rows, []any{&xid, &gid}, func() error {
		gids[xid] = gid
		return nil
	})
	return gids, err
}

// findPrepareLock returns the key of the prepare lock, or 0. A trigger in an applier's transaction can take further
// advisory locks, so it is the one whose low 32 bits the identity lock repeats, or else the one with the lowest value.
func (h *lockHolder) findPrepareLock() (lowestKey int64, identity order.Identity) {
	for _, key := range h.keys {
		if key>>lockValueBits&(1<<lockKindBits-1) != lockPrepare {
			continue
		}
		for _, identityKey := range h.identityKeys {
			if uint32(identityKey>>32) == uint32(key) {
				return key, order.Identity(identityKey)
			}
		}
		if lowestKey == 0 || key&lockValueMask < lowestKey&lockValueMask {
			lowestKey = key
		}
	}
	return lowestKey, 0
}

// ListPrepared returns the GIDs of the subscription's prepared transactions, by prepare LSN.
func (s *Store) ListPrepared(ctx context.Context) (map[pg.LSN]string, error) {
	transactions, err := s.ListOwnTransactions(ctx)
	gids := make(map[pg.LSN]string, len(transactions))
	for lsn, transaction := range transactions {
		gids[lsn] = transaction.GID
	}
	return gids, err
}

// RollBackPrepared rolls back the subscription's transactions whose prepare LSN is selected, and returns their
// GIDs. It lists them anew, because an application can reuse the GID of one that was ended manually.
func (s *Store) RollBackPrepared(ctx context.Context, isSelected func(pg.LSN) bool) (gids []string, err error) {
	prepared, err := s.ListPrepared(ctx)
	if err != nil {
		return nil, err
	}
	for lsn, gid := range prepared {
		if isSelected(lsn) {
			gids = append(gids, gid)
		}
	}
	return s.rollBackConcurrently(ctx, gids)
}

// listDuplicatePrepares returns the transactions whose GID exists twice. A restart can restore one that a crash has
// lost (see order.CrashState), beside its replacement and without the rows that have been pruned since.
func (s *Store) listDuplicatePrepares(ctx context.Context) (lsns []pg.LSN, err error) {
	var duplicateGIDs []string
	err = s.Conn.QueryRow(ctx, "SELECT ARRAY(SELECT gid FROM pg_catalog.pg_prepared_xacts GROUP BY gid HAVING pg_catalog.count(*) > 1)").Scan(&duplicateGIDs)
	if err != nil || len(duplicateGIDs) == 0 {
		return nil, err
	}
	gids, err := s.ListPrepared(ctx)
	for lsn, gid := range gids {
		if slices.Contains(duplicateGIDs, gid) {
			lsns = append(lsns, lsn)
		}
	}
	return lsns, err
}

// CatalogLockHolder is a prepared transaction of the subscription that holds a lock on a system catalog.
type CatalogLockHolder struct {
	GID string
	// IsBlocking reports that another process awaits an exclusive lock on one of those catalogs.
	IsBlocking bool
}

// ListCatalogLockHolders runs a query that needs no lock on a catalog if the connection has run it before.
func (id ID) ListCatalogLockHolders(ctx context.Context, conn *pgx.Conn) ([]CatalogLockHolder, error) {
	rows, _ := conn.Query(ctx, fmt.Sprintf(`WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_lock_status() WHERE pid IS NULL OR NOT granted)
		SELECT gid, is_blocking FROM (
			SELECT array_agg(transactionid), bool_or(relation = ANY (ARRAY(SELECT relation FROM locks WHERE NOT granted AND relation < %[1]d AND mode = 'AccessExclusiveLock'
				AND database = ANY (0::oid || ARRAY(SELECT database FROM locks WHERE relation = 'pgfanout.markers'::regclass))))) IS TRUE
			FROM locks l WHERE pid IS NULL GROUP BY virtualtransaction
			HAVING bool_or(relation < %[1]d) AND bool_or(relation = 'pgfanout.markers'::regclass AND mode = 'RowExclusiveLock')
				AND bool_or(locktype = 'advisory' AND objsubid = 1 AND `+lockKeyExpression+` >> %d = %d)
		) holders (xids, is_blocking) JOIN pg_catalog.pg_prepared_xact() ON transaction = ANY (xids)`,
		pg.FirstNormalOID, lockValueBits, id.getLockKey(lockPrepare, 0)>>lockValueBits)) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[CatalogLockHolder])
}
