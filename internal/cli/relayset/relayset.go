// Package relayset sends an operator's requests to the relays of a configuration.
package relayset

import (
	"context"
	"errors"
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

// Operator is the identity that may send every request.
var Operator = credential.Identity{Role: credential.RoleOperator}

// Set holds one client for each relay, in the order of the configuration.
type Set struct{ clients []*protocol.Client }

// New returns a set that authenticates as identity. It opens no connection.
func New(cfg *config.Config, identity credential.Identity) (*Set, error) {
	set := &Set{}
	for index := range cfg.Relays {
		client, err := protocol.NewClient(cfg, &cfg.Relays[index], identity)
		if err != nil {
			return nil, err
		}
		set.clients = append(set.clients, client)
	}
	return set, nil
}

// SelectRelay returns a set that shares the client of the relay whose status has the given index in GetStatuses.
func (s *Set) SelectRelay(index int) *Set { return &Set{clients: s.clients[index : index+1]} }

// SelectCurrent returns a set that omits the relays which do not answer, or whose primary that of a streaming relay has
// replaced. If no relay is streaming, it returns s.
func (s *Set) SelectCurrent(ctx context.Context) *Set {
	if len(s.clients) < 2 {
		return s
	}
	statuses, _ := s.GetStatuses(ctx)
	var maxRank pg.PrimaryRank
	for _, status := range statuses {
		if status != nil && status.Relay.State == protocol.RelayStreaming && status.Relay.GetRank().IsAbove(maxRank) {
			maxRank = status.Relay.GetRank()
		}
	}
	if maxRank == (pg.PrimaryRank{}) {
		return s
	}
	current := &Set{}
	for index, status := range statuses {
		if status != nil && !maxRank.IsAbove(status.Relay.GetRank()) {
			current.clients = append(current.clients, s.clients[index])
		}
	}
	return current
}

// CheckPosition returns nil if a relay would admit an applier at exactly that position.
func (s *Set) CheckPosition(ctx context.Context, subscription string, generation protocol.Generation, position pg.Position) error {
	request := protocol.PositionRequest{SlotRequest: protocol.SlotRequest{Subscription: subscription}, Generation: generation, Position: position}
	return s.CallAny(func(client *protocol.Client) error { return client.CheckPosition(ctx, request) })
}

// Close closes the idle connections.
func (s *Set) Close() {
	for _, client := range s.clients {
		client.Close()
	}
}

// GetStatuses asks all relays concurrently. For each relay, either the status or the error is nil. A relay of another
// release returns an error, as it would for any further request.
func (s *Set) GetStatuses(ctx context.Context) ([]*protocol.Status, []error) {
	return s.collectStatuses(ctx, (*protocol.Client).GetStatus)
}

// GetCommonStatuses is GetStatuses that includes the relays of other releases.
func (s *Set) GetCommonStatuses(ctx context.Context) ([]*protocol.Status, []error) {
	return s.collectStatuses(ctx, (*protocol.Client).GetCommonStatus)
}

func (s *Set) collectStatuses(ctx context.Context, getStatus func(*protocol.Client, context.Context) (*protocol.Status, error)) ([]*protocol.Status, []error) {
	statuses := make([]*protocol.Status, len(s.clients))
	errs := make([]error, len(s.clients))
	var group sync.WaitGroup
	for index, client := range s.clients {
		group.Go(func() { statuses[index], errs[index] = getStatus(client, ctx) })
	}
	group.Wait()
	return statuses, errs
}

// WakeAppliers sends a protocol.WakeRequest to all relays. The status of a relay shows its failure.
func (s *Set) WakeAppliers(ctx context.Context, subscriptions []string) {
	var group sync.WaitGroup
	for _, client := range s.clients {
		group.Go(func() { _ = client.WakeAppliers(ctx, subscriptions) })
	}
	group.Wait()
}

// CallAny calls request for one relay after another, until it succeeds.
func (s *Set) CallAny(request func(*protocol.Client) error) error {
	var errs []error
	for _, client := range s.clients {
		err := request(client)
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// OpenLog opens the change log after the given LSN on the first relay that has it.
func (s *Set) OpenLog(ctx context.Context, after pg.LSN) (stream *protocol.Stream, err error) {
	err = s.CallAny(func(client *protocol.Client) (err error) {
		stream, err = client.OpenLog(ctx, after)
		return err
	})
	return stream, err
}

// AddVerdicts sets the Verdict of each transaction. It is unknown unless some relay knows it.
func (s *Set) AddVerdicts(ctx context.Context, subscription string, transactions []protocol.PreparedTransaction) {
	if len(transactions) == 0 {
		return
	}
	request := protocol.VerdictRequest{SlotRequest: protocol.SlotRequest{Subscription: subscription}, Transactions: slices.Clone(transactions)}
	for index := range transactions {
		transactions[index].Verdict = protocol.VerdictUnknown
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan []protocol.Verdict, len(s.clients))
	for _, client := range s.clients {
		go func() {
			verdicts, _ := client.GetVerdicts(ctx, request) // a relay that fails knows no verdict
			responses <- verdicts
		}()
	}
	isUnknown := func(transaction protocol.PreparedTransaction) bool {
		return transaction.Verdict == protocol.VerdictUnknown
	}
	for range s.clients {
		for index, verdict := range <-responses {
			if index < len(transactions) && isUnknown(transactions[index]) {
				transactions[index].Verdict = verdict
			}
		}
		if !slices.ContainsFunc(transactions, isUnknown) {
			return
		}
	}
}
