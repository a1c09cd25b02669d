package apply

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// A table that returns to the slice stays retired until its copy, which refuses it if a row is newer than the
// retirement. The applier's own DDL can produce such rows meanwhile: it attaches partitions, and moves and rewrites rows.

// listUnwrittenTables returns the retired tables that await a copy, and that the subscriber has not written.
func (e tableClaimer) listUnwrittenTables() (oids []pg.OID, err error) {
	for _, change := range e.changes {
		if change.After == nil || change.Rows != schema.RowsCopied {
			continue
		}
		table, err := e.readTable(change)
		if err != nil {
			return nil, err
		}
		if table == nil || table.Ownership.State != store.ObjectRetired {
			continue
		}
		if hasRows, err := e.hasLaterRows(table.OID); err != nil {
			return nil, err
		} else if !hasRows {
			oids = append(oids, table.OID)
		}
	}
	return oids, nil
}

// renewRetirements retires those results of listUnwrittenTables again whose rows the message has changed.
func (e tableClaimer) renewRetirements(oids []pg.OID) error {
	for _, oid := range oids {
		if hasRows, err := e.hasLaterRows(oid); err != nil {
			return err
		} else if !hasRows {
			continue
		}
		ownerships, err := e.store.ReadOwnerships(e.sessionContext, store.ClassRelation, oid)
		if err == nil {
			err = e.store.RetireTable(e.sessionContext, oid, ownerships[oid].PublisherOID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireNoLaterRows refuses a retired table that the subscriber has written since.
func (e tableClaimer) requireNoLaterRows(table *ddl.Table) error {
	// The applier itself can route rows to a retired partition.
	if table.Ownership.State != store.ObjectRetired || table.IsPartition {
		return nil
	}
	if hasRows, err := e.hasLaterRows(table.OID); !hasRows {
		return err
	}
	return copier.NewRetirementGuard(e.store.ID, table.OID, table.Name).Failure
}

// hasLaterRows returns false for a table that has been dropped.
func (e tableClaimer) hasLaterRows(table pg.OID) (hasRows bool, err error) {
	sql := fmt.Sprintf("SELECT CASE WHEN EXISTS (SELECT FROM pg_class WHERE oid = %d) THEN %s ELSE false END", table, e.store.ID.GetLaterRowsSQL(table))
	err = e.store.Conn.QueryRow(e.sessionContext, sql, pgx.QueryExecModeExec).Scan(&hasRows)
	return hasRows, err
}
