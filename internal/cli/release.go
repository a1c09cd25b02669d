package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/config"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/protocol"
)

// release is a subscription that is about to give up its position, with its applier fenced.
type release struct {
	*admin.Maintenance
	name    string
	relays  *relayset.Set
	pending []admin.PendingTransaction // with the verdicts that the relays know
	// isCopyNext is set if a copy will deliver the outcomes. A commit before it would show readers a
	// transaction without the earlier ones that the subscriber lacks.
	isCopyNext bool
}

// startRelease fences the applier. The caller closes the result.
func startRelease(ctx context.Context, relays *relayset.Set, subscription *config.Subscription) (*release, error) {
	maintenance, err := admin.StartMaintenance(ctx, subscription)
	if err != nil {
		return nil, err
	}
	released, err := planRelease(ctx, relays, subscription, maintenance)
	if err != nil {
		maintenance.Close()
	}
	return released, err
}

// planRelease reads the pending transactions and their verdicts.
func planRelease(ctx context.Context, relays *relayset.Set, subscription *config.Subscription, maintenance *admin.Maintenance) (*release, error) {
	pending, err := maintenance.ListPending(ctx)
	if err != nil {
		return nil, err
	}
	transactions := make([]protocol.PreparedTransaction, len(pending))
	for index := range pending {
		transactions[index] = pending[index].PreparedTransaction
	}
	relays.AddVerdicts(ctx, subscription.Name, transactions)
	for index := range pending {
		pending[index].Verdict = transactions[index].Verdict
	}
	return &release{Maintenance: maintenance, name: subscription.Name, relays: relays, pending: pending}, nil
}

// resetSlot tells the relay which primary the subscriber has followed, because a reset on a former one abandons that primary.
func (r *release) resetSlot(ctx context.Context) (err error) {
	request := protocol.ResetRequest{SlotRequest: protocol.SlotRequest{Subscription: r.name}, Position: r.State.Position}
	if request.FollowedEpoch, err = r.Store.ReadFollowedEpoch(ctx); err != nil {
		return err
	}
	return r.relays.SelectCurrent(ctx).CallAny(func(client *protocol.Client) error { return client.ResetSlot(ctx, request) })
}

// requireVerdicts returns an error that lists the transactions in doubt, if there are any.
func (r *release) requireVerdicts() error {
	var text strings.Builder
	for _, transaction := range r.pending {
		if !transaction.Verdict.IsFinal() {
			fmt.Fprintf(&text, "\n  in doubt: GID %q, prepared at %s, verdict %s", transaction.GID, transaction.LSN, transaction.Verdict)
		}
	}
	if text.Len() == 0 {
		return nil
	}
	return errors.New("subscription " + r.name + " is unchanged, because the publisher may commit its prepared transactions:" + text.String() +
		"\nrepeat the command after their verdicts, end them manually on the subscriber, or pass --force to roll them back")
}

var errAllOrdered = errors.New("all commits are ordered")

// orderCommits moves the pending transactions that the publisher has committed to the front, in commit order. It fails
// unless they are the next commits of the slice, since readers would otherwise see a state that the publisher never had.
func (r *release) orderCommits(ctx context.Context, publications []string) error {
	unordered := r.pending
	findCommit := func() int {
		return slices.IndexFunc(unordered, func(transaction admin.PendingTransaction) bool { return transaction.Verdict == protocol.VerdictCommit })
	}
	if findCommit() < 0 {
		return nil
	}
	selected := relayset.LogRange{StartLSN: r.State.Position.LSN}
	statuses, _ := r.relays.GetStatuses(ctx)
	for _, current := range statuses {
		if current != nil {
			selected.EndLSN = max(selected.EndLSN, current.Relay.EndLSN)
		}
	}
	earlierLSNs := r.State.ListUnprepared()
	for _, transaction := range r.pending {
		earlierLSNs = append(earlierLSNs, transaction.LSN)
	}
	committedLSNs, err := r.Store.ListCommitted(ctx) // manually, or by an interrupted run
	if err != nil {
		return err
	}
	_, err = r.relays.ReadCommits(ctx, publications, selected, earlierLSNs, func(header *entry.Header) error {
		if header.Kind == entry.CommitPrepared && slices.Contains(committedLSNs, header.PrepareLSN) {
			return nil
		}
		index := slices.IndexFunc(unordered, func(transaction admin.PendingTransaction) bool {
			return header.Kind == entry.CommitPrepared && transaction.LSN == header.PrepareLSN
		})
		if index < 0 {
			return fmt.Errorf("the subscriber lacks the earlier commit at %s", header.LSN)
		}
		unordered[0], unordered[index] = unordered[index], unordered[0]
		if unordered = unordered[1:]; findCommit() < 0 {
			return errAllOrdered
		}
		return nil
	})
	if errors.Is(err, errAllOrdered) {
		return r.requireProvenCommits(ctx)
	}
	return fmt.Errorf("prepared transaction %q cannot be committed in the publisher's order: %w",
		unordered[findCommit()].GID, cmp.Or(err, errors.New("the change log lacks its verdict")))
}

// requireProvenCommits fails if a transaction that the publisher has committed may lack its rows on the subscriber.
func (r *release) requireProvenCommits(ctx context.Context) error {
	unprovenLSNs, err := r.Store.ListUnproven(ctx)
	for _, transaction := range r.pending {
		if transaction.Verdict == protocol.VerdictCommit && slices.Contains(unprovenLSNs, transaction.LSN) {
			return fmt.Errorf("prepared transaction %q may have lost its rows in a crash of the subscriber", transaction.GID)
		}
	}
	return err
}

// endPending applies the known verdicts unless a copy is next, and rolls back the other transactions.
func endPending(ctx context.Context, output console, r *release) error {
	for _, transaction := range r.pending {
		isCommit := transaction.Verdict == protocol.VerdictCommit && !r.isCopyNext
		if err := r.EndPending(ctx, transaction, isCommit); err != nil {
			return fmt.Errorf("end prepared transaction %q: %w", transaction.GID, err)
		}
		action := "rolled back"
		if isCommit {
			action = "committed"
		}
		output.printf("%s prepared transaction %q (the publisher's verdict: %s)\n", action, transaction.GID, transaction.Verdict)
	}
	return nil
}

// endSubscription ends the pending transactions, and deletes the position and the slot. The position
// goes first, so that no applier creates the slot again.
func endSubscription(ctx context.Context, output console, r *release) error {
	if err := endPending(ctx, output, r); err != nil {
		return err
	}
	if err := r.ClearState(ctx, true); err != nil {
		return err
	}
	return dropSlot(ctx, output, r.relays, r.name)
}

var errSlotRemains = errors.New("cannot drop the slot")

func dropSlot(ctx context.Context, output console, relays *relayset.Set, name string) error {
	if err := relays.CallAny(func(client *protocol.Client) error { return client.DropSlot(ctx, name) }); err != nil {
		return fmt.Errorf("%w; run `pgfanout drop %s` when a relay reaches the publisher: %w", errSlotRemains, name, err)
	}
	output.printf("dropped slot %s\n", name)
	return nil
}
