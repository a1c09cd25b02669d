package adopt

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// The applier skips a rename if the subscriber lacks the former name. If another table or column has taken that name,
// as in an exchange, the subscriber must be known not to have the rename.

// nameReuse is a rename of a table, or else of a column, whose former name belongs to another one.
type nameReuse struct {
	formerTable, table   schema.TableName
	formerColumn, column string // empty for a table
	isDropped            bool   // the publisher has since dropped it, so a subscriber with the rename can lack the new name
}

func (r nameReuse) String() string {
	if r.column == "" {
		return fmt.Sprintf("table %s was renamed to %s", r.formerTable, r.table)
	}
	return fmt.Sprintf("column %s of table %s was renamed to %s", pg.QuoteIdentifier(r.formerColumn), r.formerTable, pg.QuoteIdentifier(r.column))
}

// listNameReuses compares descriptors with the catalog of conn, which has the publisher's OIDs.
func listNameReuses(ctx context.Context, conn *pgx.Conn, descriptors []*schema.Table) ([]nameReuse, error) {
	var oids []pg.OID
	var numbers []int16
	var namespaces, tables, columns []string
	for _, table := range descriptors {
		for _, column := range append([]schema.Column{{}}, table.Columns...) { // number 0 is the table itself
			oids, numbers, columns = append(oids, table.OID), append(numbers, column.Number), append(columns, column.Name)
			namespaces, tables = append(namespaces, table.Name.Namespace), append(tables, table.Name.Name)
		}
	}
	rows, _ := conn.Query(ctx, `SELECT namespace_name, table_name, column_name, nspname::text, relname::text, coalesce(attname::text, '')
		FROM unnest($1::oid[], $2::int2[], $3::text[], $4::text[], $5::text[]) former (table_oid, number, namespace_name, table_name, column_name)
			JOIN pg_class c ON c.oid = table_oid JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_attribute ON (attrelid, attnum) = (table_oid, number)
		WHERE CASE WHEN number = 0 AND (nspname, relname) <> (namespace_name, table_name)
				THEN EXISTS (SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE (nspname, relname) = (namespace_name, table_name) AND relkind IN ('r', 'p'))
			WHEN attname <> column_name AND NOT attisdropped THEN EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (table_oid, column_name) OFFSET 0) END`,
		oids, numbers, namespaces, tables, columns) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (r nameReuse, err error) {
		err = row.Scan(&r.formerTable.Namespace, &r.formerTable.Name, &r.formerColumn, &r.table.Namespace, &r.table.Name, &r.column)
		return r, err
	})
}

// alterations lists the catalog rows of a subscriber's table that were written after its built-in subscription had copied it,
// or else a table above or below it. Any other row has kept its name since. A missing table has none.
type alterations struct {
	isNamespaceAltered, isTableAltered bool
	columns                            []string
}

// readAlterations examines the table's row type, which fewer commands update than its row of pg_class. A frozen row can have a negative age.
func (a *adopter) readAlterations(ctx context.Context, name schema.TableName) (result alterations, err error) {
	err = a.Store.Conn.QueryRow(ctx, `SELECT (age(n.xmin) & 4294967295 <= max_age) IS TRUE, (age(t.xmin) & 4294967295 <= max_age) IS TRUE,
			ARRAY(SELECT attname::text FROM pg_attribute a WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped AND age(a.xmin) & 4294967295 <= max_age)
		FROM to_regclass($1) table_oid LEFT JOIN pg_type t ON typrelid = table_oid LEFT JOIN pg_namespace n ON n.oid = typnamespace,
			LATERAL (SELECT coalesce(max(age(r.xmin) & 4294967295) FILTER (WHERE srrelid = table_oid), max(age(r.xmin) & 4294967295), 4294967295) FROM pg_subscription_rel r
				WHERE srrelid IN (SELECT table_oid UNION SELECT relid FROM pg_partition_ancestors(table_oid) UNION SELECT member FROM pgfanout.list_descendants(table_oid))) copied (max_age)`,
		name.Quote()).Scan(&result.isNamespaceAltered, &result.isTableAltered, &result.columns)
	return result, err
}

// mayBeNewName reports whether the subscriber may have assigned the name of a column or, if column is empty, of the table.
func (a alterations) mayBeNewName(column string, includesNamespace bool) bool {
	if column != "" {
		return slices.Contains(a.columns, column)
	}
	return a.isTableAltered || includesNamespace && a.isNamespaceAltered
}

// refuseReusedNames refuses a built-in subscriber that may have assigned both names of a pending nameReuse.
func (a *adopter) refuseReusedNames(ctx context.Context, position pg.LSN, state *schema.State, targetsAtPosition []publication.Target) error {
	history, err := a.readNameHistory(ctx, position, state)
	if err != nil {
		return newHistoryError(position, err)
	}
	tables := publication.ListNamedTables(state, targetsAtPosition)
	reuses, err := listNameReuses(ctx, a.publisher.Conn, tables) // the change log omits unlogged tables
	for _, table := range tables {
		reuses = append(reuses, history.listReuses(table)...)
	}
	for _, reuse := range reuses {
		former, formerErr := a.readAlterations(ctx, reuse.formerTable)
		present, presentErr := a.readAlterations(ctx, reuse.table)
		if err := errors.Join(formerErr, presentErr); err != nil {
			return err
		}
		present.columns = append(present.columns, former.columns...) // a column's table can have either name
		former.columns = present.columns
		isMoved := reuse.formerTable.Namespace != reuse.table.Namespace
		if former.mayBeNewName(reuse.formerColumn, isMoved) && (reuse.isDropped || present.mayBeNewName(reuse.column, isMoved)) {
			return fmt.Errorf("%s on the publisher after the position of built-in subscription %q, and its name was reused; "+
				"the subscriber may have that DDL already; drop the built-in subscription and run `pgfanout resync %s`", reuse, a.BuiltInName, a.Subscription.Name)
		}
	}
	return err
}

// refuseUnknownRenames replaces refuseReusedNames if the change log is unreadable for the reason readErr. A relay then tells only which tables,
// partitions and parents have had any rename.
func (a *adopter) refuseUnknownRenames(ctx context.Context, position pg.LSN, readErr error) error {
	names, err := a.listTablesWithRenames(ctx, position)
	for _, name := range names {
		altered, err := a.readAlterations(ctx, name)
		if err != nil {
			return err
		}
		if altered.mayBeNewName("", true) || len(altered.columns) > 1 {
			return fmt.Errorf("the publisher has renamed table %s or one of its columns after %s, and the subscriber may have that DDL already; "+
				"run this command with the operator's credential, so that it can read the change log: %w", name, position, readErr)
		}
	}
	return err
}

func (a *adopter) listTablesWithRenames(ctx context.Context, position pg.LSN) ([]schema.TableName, error) {
	endLSN, err := published.ReadCurrentLSN(ctx, a.publisher.Conn)
	if err != nil {
		return nil, err
	}
	a.Relays.WaitForLog(ctx, endLSN, a.Timeout)
	var names []schema.TableName
	request := protocol.RenamesRequest{SlotRequest: protocol.SlotRequest{Subscription: a.Subscription.Name}, LSN: position, EndLSN: endLSN}
	for {
		var page protocol.Renames
		err = a.Relays.CallAny(func(client *protocol.Client) (err error) {
			page, err = client.ListRenames(ctx, request)
			return err
		})
		if err != nil {
			return nil, newHistoryError(position, err)
		}
		for _, name := range page.Tables {
			names = append(names, name.ToSchema())
		}
		if request.ResumeLSN = page.ResumeLSN; page.ResumeLSN == 0 {
			return names, nil
		}
	}
}

func newHistoryError(position pg.LSN, cause error) error {
	return fmt.Errorf("read the renames after %s; run this command again once a relay is current: %w", position, cause)
}

// refuseRenamedFork refuses a physical copy of the publisher that has a nameReuse since the LSN of the options.
func (a *adopter) refuseRenamedFork(ctx context.Context) error {
	state, targets, err := a.readSliceAtLSN(ctx, a.LSN)
	if err != nil {
		return a.refuseUnknownRenames(ctx, a.LSN, err)
	}
	reuses, err := listNameReuses(ctx, a.Store.Conn, publication.ListNamedTables(state, targets))
	if len(reuses) > 0 {
		return fmt.Errorf("%s on the subscriber after --lsn %s, and its name was reused; undo that DDL on the subscriber and run this command again, or run `pgfanout resync %s`",
			reuses[0], a.LSN, a.Subscription.Name)
	}
	return err
}
