package alter

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

// commitLabels adds enum labels outside the entry's transaction, which could not use them otherwise.
func (e typeEditor) commitLabels() error {
	if err := e.requireNoStaleLabelReaders(); err != nil || e.mode == config.SchemaChangesNone {
		return err
	}
	if err := e.requireLabelOrder(); err != nil {
		return err
	}
	var labels []ddl.MissingLabel
	generator, err := e.generateStatements(func(g *ddl.Generator) { labels = g.ListMissingLabels(e.changes...) })
	if err == nil {
		err = e.requireOwnTypes(generator)
	}
	for _, label := range labels {
		if err == nil && !label.IsCommitted() {
			e.catalog = nil
			err = e.commitLabel(label)
		}
	}
	return err
}

// requireLabelOrder refuses a new label with which comparisons would have other results than on the publisher.
func (e typeEditor) requireLabelOrder() error {
	if err := e.readCatalog(); err != nil {
		return err
	}
	existing, label := e.catalog.FindMisplacedLabel(e.changes...)
	if existing == nil {
		return nil
	}
	e.schema.isRepairHarmless = true
	alternative := ""
	if existing.HasUnknownOrder() {
		alternative = "; if the subscriber is meant to have an order of its own, run instead: " +
			e.Store.ID.GetSourceTypeSQL(existing.Name, store.SourceType{OID: existing.Ownership.PublisherOID})
	}
	return failure.New(failure.CodeSubscriberSchema, "the publisher has added the label %q to type %s, and the subscriber has it in another position, "+
		"as after a rolled-back ADD VALUE or a missed RENAME VALUE; rename that, which also changes the subscriber's own rows that have it%s", label.Name, existing.Name, alternative).
		WithRepairSQL(fmt.Sprintf("ALTER TYPE %s RENAME VALUE %s TO %s", existing.Name.Quote(), pg.QuoteLiteral(label.Name),
			pg.QuoteLiteral(ddl.FormatSuffixedName(label.Name, "dropped", label.OID))))
}

// commitLabel rolls back the entry and returns a restart if an earlier transaction of a Copy entry has created the
// type, or has locked it by renaming a label.
func (e typeEditor) commitLabel(label ddl.MissingLabel) error {
	var addition ddl.Statement
	err := e.outerConnection.RunWithTimeout(func(ctx context.Context) (err error) {
		addition, err = label.BuildAddition(ctx, e.outerConnection.Store.Conn)
		return err
	})
	statements := []ddl.Statement{addition}
	followsDDL := e.header.Kind == entry.Copy && len(e.schema.changedTables) > 0
	switch isUncommitted := errors.Is(err, pgx.ErrNoRows); {
	case isUncommitted && !followsDDL:
		return nil
	case isUncommitted:
		generator := &ddl.Generator{Catalog: ddl.NewCatalog()}
		generator.CreateEnumAhead(e.Store.ID, label)
		statements = generator.Statements
	case err != nil:
		return err
	case !followsDDL:
		return describeRefusal(e.commitSQL(addition.SQL), statements)
	default:
		if err = e.commitSQL("SET LOCAL lock_timeout = '100ms'; " + addition.SQL); !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
			return describeRefusal(err, statements)
		}
	}
	if err := e.executeSQL("ROLLBACK"); err != nil {
		return err
	}
	var script string
	for _, statement := range statements {
		script += statement.SQL + ";"
	}
	return cmp.Or(describeRefusal(e.commitSQL(script), statements), order.NewRestart("enum labels have been committed ahead of their entry: %s", script))
}

// commitSQL runs statements in a transaction of their own.
func (e typeEditor) commitSQL(sql string) error {
	control := e.outerConnection
	return control.RunWithTimeout(func(ctx context.Context) error {
		_, err := control.Store.Conn.Exec(ctx, sql)
		return err
	})
}
