package provision

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol/credential"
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
	plan, err := BuildPlan(ctx, publisher, subscriber, subscription.Publications, targets)
	if err != nil || len(plan.Tables) == 0 {
		return err
	}
	progress, err := admin.ReadProgress(ctx, subscription)
	if err != nil {
		return err
	}
	renamed, err := listRenamedTables(ctx, subscriber, subscription, targets, plan)
	if err != nil {
		return err
	}
	if progress.Generation != 0 {
		if renamed, err = removeLocalRenames(ctx, cfg, subscription.Name, progress.AppliedLSN, renamed); err != nil {
			return err
		}
		plan.Tables = slices.DeleteFunc(plan.Tables, func(name schema.TableName) bool { return slices.Contains(renamed, name) })
		if err := requestCopies(ctx, publisher, subscription, plan); err != nil {
			return err
		}
	}
	// The plan has the publisher's present names, which the backlog may give to existing tables, types and parents.
	if len(renamed) > 0 || progress.Generation != 0 && subscription.SchemaChanges != config.SchemaChangesNone {
		plan = plan.selectExtensions()
	}
	if err := plan.Execute(ctx, subscriber); err != nil {
		return err
	}
	for _, table := range plan.Tables {
		logger.Info("created table", "table", publisher.DecodeText(table.String()))
	}
	return nil
}

// listRenamedTables returns the tables of plan that the subscriber has under another name.
func listRenamedTables(ctx context.Context, subscriber *pgx.Conn, subscription *config.Subscription, targets []publication.Target, plan *Plan) (renamed []schema.TableName, err error) {
	subscriberStore, err := admin.FindStore(ctx, subscriber, subscription)
	if subscriberStore == nil {
		return nil, err
	}
	oids, err := subscriberStore.ListPresentPublisherOIDs(ctx)
	for _, target := range targets {
		if slices.Contains(oids, target.Table.OID) && slices.Contains(plan.Tables, target.Table.Name) {
			renamed = append(renamed, target.Table.Name)
		}
	}
	return renamed, err
}

// removeLocalRenames removes the names that the slice already had at appliedLSN.
func removeLocalRenames(ctx context.Context, cfg *config.Config, name string, appliedLSN pg.LSN, renamed []schema.TableName) ([]schema.TableName, error) {
	if len(renamed) == 0 {
		return nil, nil
	}
	relays, err := relayset.New(cfg, credential.Identity{Role: credential.RoleSubscription, Name: name})
	if err != nil {
		return nil, err
	}
	defer relays.Close()
	targets, err := relays.ListTargets(ctx, name, appliedLSN)
	return slices.DeleteFunc(renamed, func(table schema.TableName) bool { return slices.Contains(targets, table) }), err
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
	if len(plan.Tables) == 0 {
		return nil
	}
	names := make([]schema.TableName, len(plan.Tables))
	for index, table := range plan.Tables {
		names[index] = publisher.DecodeName(table)
	}
	return admin.RequestCopy(ctx, subscription, names)
}
