package provision

import (
	"context"
	"log/slog"

	"pgfanout/internal/apply"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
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
	if err := requestCopies(ctx, publisher, subscription, plan); err != nil {
		return err
	}
	if err := plan.Execute(ctx, subscriber); err != nil {
		return err
	}
	for _, table := range plan.Tables {
		logger.Info("created table", "table", publisher.DecodeText(table.String()))
	}
	return nil
}

// requestCopies runs before the tables exist. After the initial copy, a table that was dropped on
// the subscriber would otherwise return empty and receive only later changes.
func requestCopies(ctx context.Context, publisher *published.Publisher, subscription *config.Subscription, plan *Plan) error {
	progress, err := apply.ReadProgress(ctx, subscription)
	if err != nil || progress.Generation == 0 {
		return err
	}
	names := make([]schema.TableName, len(plan.Tables))
	for index, table := range plan.Tables {
		names[index] = publisher.DecodeName(table)
	}
	return apply.RequestCopy(ctx, subscription, names)
}
