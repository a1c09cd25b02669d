package cli

import (
	"context"
	"fmt"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/sessionerror"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// rewindSubscription performs `resync --rewind`. If it is interrupted, the subscription is still lost, and the command can be repeated.
func rewindSubscription(ctx context.Context, output console, cfg *config.Config, subscription *config.Subscription) error {
	name := subscription.Name
	relays, err := relayset.New(cfg, selectIdentity(cfg, []string{name}))
	if err != nil {
		return err
	}
	defer relays.Close()
	maintenance, err := admin.StartMaintenance(ctx, subscription)
	if err != nil {
		return err
	}
	defer maintenance.Close()
	state := maintenance.State
	if state.Generation != 0 && relays.CheckPosition(ctx, name, state.Generation, state.Position) == nil {
		output.printf("%s has no erased transaction, and its slot is not lost\n", name)
		return nil
	}
	var plan protocol.RewindPlan
	request, err := maintenance.NewRewindRequest(ctx, name)
	if err == nil {
		err = relays.SelectCurrent(ctx).CallAny(func(client *protocol.Client) (err error) {
			plan, err = client.RewindSlot(ctx, request)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("cannot rewind %s: %w\nthe subscriber is unchanged; `pgfanout resync %[1]s` copies all its tables instead", name, err)
	}
	erasedLSN := state.Position.LSN
	rollbackCount, err := maintenance.Rewind(ctx, &plan)
	if err != nil {
		return fmt.Errorf("the slot is rewound, but the subscriber may not be; run the command again: %w", err)
	}
	output.printf("%s returns from LSN %s to %s\nerased commits: %d; erased prepared transactions, rolled back: %d\n",
		name, erasedLSN, plan.Position.LSN, plan.TransactionCount, rollbackCount)
	var rowCount int64
	for _, table := range plan.Tables {
		tableName := sessionerror.ToUTF8(state.Encoding, table.ToSchema().String())
		if rowCount += table.RowCount; table.Method != entry.RewindWhole {
			output.printf("table %s: discarded rows: %d\n", tableName, table.RowCount)
		} else {
			output.printf("table %s: copied whole, because %s\n", tableName, table.WholeReason)
		}
	}
	output.printf("discarded rows: %d, which move to pgfanout.saved_rows with the cause 'erased'\n", rowCount)
	output.printf("the applier reads the changed rows again (start it if it has exited); `pgfanout wait %s` awaits that\n", name)
	return nil
}
