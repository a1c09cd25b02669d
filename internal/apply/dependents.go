package apply

import (
	"slices"
	"strings"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/failure"
)

// explainRefusal is describeRefusal for the failure of one statement. If objects of the subscriber's own prevent that,
// it rolls back the entry, and returns a failure whose repair SQL creates them anew.
func (e *schemaEditor) explainRefusal(err error, refused ddl.Statement, statements []ddl.Statement) error {
	if !isRefusal(err) || refused.Subject.Relation == 0 || sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return describeRefusal(err, statements)
	}
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	dependents, readErr := ddl.ReadDependents(e.sessionContext, e.store.Conn, refused.Subject, sqlconn.GetErrorCode(err))
	if readErr != nil {
		return readErr
	}
	if len(dependents) == 0 { // an operator's attempt would fail in the same way
		return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; the statement was: %s", describeCause(err), refused.SQL)
	}
	descriptions := make([]string, len(dependents))
	for index, dependent := range dependents {
		descriptions[index] = dependent.Description
	}
	return failure.New(failure.CodeSubscriberSchema, "the subscriber refused a schema change: %s; drop and create again: %s", describeCause(err), strings.Join(descriptions, ", ")).
		WithRepairSQL(ddl.FormatRebuildScript(dependents, slices.Concat(e.typeStatements, statements)))
}
