package alter

import (
	"context"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
)

// unqualifiedOperatorPattern matches the deparsed constructs that cannot name the schema of their operator.
var unqualifiedOperatorPattern = regexp.MustCompile(`(?s)DISTINCT FROM|NULLIF\(|CASE |JOIN .* USING \(`)

// RestoreDroppedObjects creates objects that repair SQL has saved. It attempts all, so that one stop names every failure.
func RestoreDroppedObjects(ctx context.Context, records *store.Store, objects []store.DroppedObject) error {
	var refused []store.DroppedObject
	var causes []string
	for _, object := range objects {
		sql := object.CreateSQL
		if unqualifiedOperatorPattern.MatchString(sql) {
			sql = "SELECT pgfanout.execute_with_user_search_path(" + pg.QuoteLiteral(sql) + ", false)"
		}
		refusal, err := tryStatement(ctx, records.Conn, sql)
		if refusal != nil {
			refused, causes = append(refused, object), append(causes, object.Description+" ("+sessionerror.DescribeCause(refusal)+")")
		} else if err == nil {
			err = records.DeleteDroppedObject(ctx, object.ID)
		}
		if err != nil {
			return err
		}
	}
	if refused == nil {
		return nil
	}
	return failure.New(failure.CodeSubscriberSchema, "after a schema change, the subscriber refused to create these objects again: %s; correct their statements in "+
		"pgfanout.dropped_objects, or continue without them and create them afterwards, until which a policy admits no row", strings.Join(causes, ", ")).
		WithRepairSQL(store.GetManualRestorationSQL(refused))
}

// tryStatement runs sql in a savepoint, so that the transaction continues after a refusal.
func tryStatement(ctx context.Context, conn *pgx.Conn, sql string) (refusal, err error) {
	refusal, err = ddl.Execute(ctx, conn, ddl.Statement{SQL: sql, IgnoredStates: []string{ddl.AnyState}})
	if refusal != nil && !isRefusal(refusal) {
		return nil, refusal
	}
	return refusal, err
}
