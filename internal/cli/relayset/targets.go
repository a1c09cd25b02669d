package relayset

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// ListTargets returns the tables of a subscription's slice at lsn.
func (s *Set) ListTargets(ctx context.Context, subscription string, lsn pg.LSN) (tables []schema.TableName, err error) {
	err = s.CallAny(func(client *protocol.Client) error {
		names, err := client.ListTargets(ctx, protocol.TargetsRequest{SlotRequest: protocol.SlotRequest{Subscription: subscription}, LSN: lsn})
		for _, name := range names {
			tables = append(tables, name.ToSchema())
		}
		return err
	})
	return tables, err
}
