package apply

import (
	"context"
	"time"

	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

// nextRelayTimeout limits the status request to the next relay, during which the stream is not read.
const nextRelayTimeout = 500 * time.Millisecond

// isNextRelayAhead reports whether switchRelay would find changes that the subscriber lacks. It is false
// during a copy, whose interruption costs more than waiting.
func (a *applier) isNextRelayAhead(ctx context.Context) bool {
	relays := a.config.Relays
	if len(relays) < 2 || a.progress.isCopying() {
		return false
	}
	identity := credential.Identity{Role: credential.RoleSubscription, Name: a.subscription.Name}
	client, err := protocol.NewClient(a.config, &relays[(a.relayIndex+1)%len(relays)], identity)
	if err != nil {
		return false
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, nextRelayTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	applied, _ := a.progress.getApplied()
	return err == nil && status.Relay.FloorLSN <= applied.lsn && applied.lsn < status.Relay.EndLSN
}
