package direct

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// addDomainRemedy returns err, the error of a statement on table, or a conflict whose repair SQL drops the violated constraint of a domain.
// Only an operator knows whether that is the subscriber's own, since the stream omits the changes of a domain outside the slice.
func addDomainRemedy(table *target.Table, err error) error {
	raised, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || raised.Code[:2] != "23" || raised.DataTypeName == "" {
		return err
	}
	if !slices.ContainsFunc(table.Source.ListTypes(), func(used *schema.Type) bool {
		return used.Namespace == raised.SchemaName && used.Name == raised.DataTypeName
	}) {
		return err
	}
	constraint := "NOT NULL"
	if raised.ConstraintName != "" {
		constraint = "CONSTRAINT " + pg.QuoteIdentifier(raised.ConstraintName)
	}
	return failure.New(failure.CodeConflict, "%s; drop that constraint if the publisher has dropped it while no published column used the domain", sessionerror.DescribeCause(err)).
		WithTable(table.Source.Name).WithRepairSQL("ALTER DOMAIN " + pg.QuoteIdentifier(raised.SchemaName, raised.DataTypeName) + " DROP " + constraint)
}
