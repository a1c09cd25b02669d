// Package relayset sends an operator's requests to the relays of a configuration.
package relayset

import (
	"context"
	"errors"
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

// Close closes the idle connections.
func (s *Set) Close() {
	for _, client := range s.clients {
		client.Close()
	}
}

// GetStatuses asks all relays concurrently. For each relay, either the status or the error is nil.
func (s *Set) GetStatuses(ctx context.Context) ([]*protocol.Status, []error) {
	statuses, errs := make([]*protocol.Status, len(s.clients)), make([]error, len(s.clients))
	var group sync.WaitGroup
	for index, client := range s.clients {
		group.Go(func() { statuses[index], errs[index] = client.GetStatus(ctx) })
	}
	group.Wait()
	return statuses, errs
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
