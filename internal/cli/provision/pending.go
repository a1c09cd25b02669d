package provision

import (
	"context"
	"slices"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// ListPendingTables returns the tables of p that the applier will create or rename by itself, because they have entered the
// slice after its position. It returns none if they need an extension, or if no relay knows the slice at that position.
func (p *Plan) ListPendingTables(ctx context.Context, cfg *config.Config, subscription *config.Subscription, progress *admin.Progress) []schema.TableName {
	if progress.Generation == 0 || subscription.GetSchemaChanges() == config.SchemaChangesNone || len(p.selectExtensions().Statements) > 0 {
		return nil
	}
	pending, err := removeLocalRenames(ctx, cfg, subscription.Name, progress.AppliedLSN, slices.Clone(p.Tables))
	if err != nil {
		return nil
	}
	return pending
}
