package adopt

import (
	"context"
	"fmt"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/verify"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher/builtin"
)

// A built-in subscription may share a table with rows that only the subscriber has, which a copy or a rewrite would
// delete. Only a table that was compared and found equal may be replaced without an operator's command.

// recordComparison notes a table that has exactly the publisher's rows.
func (a *adopter) recordComparison(result *verify.Result) {
	a.isTableEqual[result.Table] = !result.IsSkipped && result.DifferenceCount+result.UndecidedCount+result.KeptCount == 0
	if result.IsBehind {
		a.changedTables = append(a.changedTables, result.Table)
	}
}

func (a *adopter) mayHaveLocalRows(target *publication.Target) bool {
	return a.BuiltInName != "" && !a.isTableEqual[a.publisher.DecodeText(target.Table.Name.String())]
}

// compareBesideSource compares the tables while the built-in subscription still runs, so that the subscriber does not fall behind.
func (a *adopter) compareBesideSource(ctx context.Context, source *builtin.Subscription) error {
	options := a.newVerifyOptions()
	options.WaitForLSN = func(ctx context.Context, lsn pg.LSN) (err error) {
		var position builtin.Position
		task.Poll(ctx, retryInterval, a.Timeout, func() bool {
			position, err = a.readPosition(ctx, source)
			return err != nil || position.GetLSN() >= lsn
		})
		if err == nil && position.GetLSN() < lsn {
			err = fmt.Errorf("built-in subscription %q has not reached %s within --timeout %s", source.Name, lsn, a.Timeout)
		}
		return err
	}
	return verify.Run(ctx, options, func(result *verify.Result) error {
		a.recordComparison(result)
		return nil
	})
}

// compareAtPosition compares the tables while nothing writes them.
func (a *adopter) compareAtPosition(ctx context.Context, adoption protocol.Adoption) ([]*verify.Result, error) {
	state := &order.State{}
	state.Generation = adoption.Generation
	state.Position = adoption.Position
	outcome, err := verify.CompareAt(ctx, a.newVerifyOptions(), state)
	if err != nil {
		return nil, err
	}
	for _, result := range outcome.Results {
		a.recordComparison(result)
	}
	return outcome.Results, nil
}

func (a *adopter) newVerifyOptions() verify.Options {
	return verify.Options{Config: a.Config, Subscription: a.Subscription, Relays: a.Relays, LockTimeout: a.Timeout, ReportsKeptRows: true}
}
