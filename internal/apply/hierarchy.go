package apply

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// hierarchySQL selects the replicated tables among $2 and its partitions or inheritance children.
const hierarchySQL = `
WITH RECURSIVE tree (member) AS (SELECT $2::text::regclass::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
SELECT (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname FROM pg_class WHERE oid = ANY (ARRAY(
	SELECT table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = ANY (ARRAY(TABLE tree))))`

// requireWholeHierarchy refuses to drop, rename or convert a column of rootSQL if that would also change a table of
// the slice that the publisher has left as it was, as after DETACH PARTITION on the publisher alone.
func (e *schemaEditor) requireWholeHierarchy(rootSQL string) error {
	rows, _ := e.store.Conn.Query(e.sessionContext, hierarchySQL, e.store.ID, rootSQL) // CollectRows returns the error
	members, err := pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
	unchanged := slices.DeleteFunc(members, func(name schema.TableName) bool { return e.schema.messageTables[name] })
	if len(unchanged) == 0 {
		return err
	}
	slice, err := e.listSliceTables()
	for _, name := range unchanged {
		if containsTable(slice, toUTF8(e.info.Encoding, name.Quote())) {
			return failure.New(failure.CodeSubscriberSchema, "its columns changed, but the subscriber shares them through %s with %s, whose columns did not; "+
				"run DETACH PARTITION or NO INHERIT as on the publisher", rootSQL, name)
		}
	}
	return err
}

// containsTable reports whether a slice has the table of a quoted name in UTF-8.
func containsTable(slice []protocol.TableOrigins, quotedName string) bool {
	return slices.ContainsFunc(slice, func(member protocol.TableOrigins) bool { return member.Table == quotedName })
}
