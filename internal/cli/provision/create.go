package provision

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// CreateTables creates the tables of a subscription's slice that its subscriber lacks.
func CreateTables(ctx context.Context, cfg *config.Config, subscription *config.Subscription, logger *slog.Logger) error {
	publisher, err := published.OpenPublisher(ctx, cfg)
	if err != nil {
		return err
	}
	defer publisher.Close(ctx)
	targets, err := publisher.ResolveTargets(subscription)
	if err != nil {
		return err
	}
	subscriber, err := publisher.ConnectSubscriber(ctx, subscription)
	if err != nil {
		return err
	}
	defer subscriber.Close(ctx)
	if targets, err = removePresentTables(ctx, subscriber, subscription.Name, targets); err != nil {
		return err
	}
	plan, err := BuildPlan(ctx, publisher, subscriber, subscription.Publications, targets)
	if err != nil || len(plan.Tables) == 0 {
		return err
	}
	progress, err := apply.ReadProgress(ctx, subscription)
	if err != nil {
		return err
	}
	if progress.Generation != 0 {
		if err := requestCopies(ctx, publisher, subscription, plan); err != nil {
			return err
		}
		// The plan has the publisher's present names, which the backlog may give to existing types and parents.
		if subscription.SchemaChanges != config.SchemaChangesNone {
			plan = plan.selectExtensions()
		}
	}
	if err := plan.Execute(ctx, subscriber); err != nil {
		return err
	}
	for _, table := range plan.Tables {
		logger.Info("created table", "table", publisher.DecodeText(table.String()))
	}
	return nil
}

// removePresentTables removes the targets that the subscriber has, possibly under a former name.
func removePresentTables(ctx context.Context, subscriber *pgx.Conn, name string, targets []publication.Table) ([]publication.Table, error) {
	subscriberStore, err := store.Find(ctx, subscriber, name)
	if subscriberStore == nil {
		return targets, err
	}
	oids, err := subscriberStore.ListPresentPublisherOIDs(ctx)
	return slices.DeleteFunc(targets, func(target publication.Table) bool { return slices.Contains(oids, target.Table.OID) }), err
}

// selectExtensions returns the part of the plan that creates extensions and their schemas.
func (p *Plan) selectExtensions() *Plan {
	selected := &Plan{}
	var schemas []ddl.Statement
	for _, statement := range p.Statements {
		if strings.HasPrefix(statement.SQL, "CREATE SCHEMA ") {
			schemas = append(schemas, statement)
		} else if strings.HasPrefix(statement.SQL, "CREATE EXTENSION ") {
			selected.Statements = slices.Concat(selected.Statements, schemas, []ddl.Statement{statement})
			schemas = nil
		}
	}
	return selected
}

// requestCopies runs before the tables exist. After the initial copy, a table that was dropped on
// the subscriber would otherwise return empty and receive only later changes.
func requestCopies(ctx context.Context, publisher *published.Publisher, subscription *config.Subscription, plan *Plan) error {
	names := make([]schema.TableName, len(plan.Tables))
	for index, table := range plan.Tables {
		names[index] = publisher.DecodeName(table)
	}
	return apply.RequestCopy(ctx, subscription, names)
}
