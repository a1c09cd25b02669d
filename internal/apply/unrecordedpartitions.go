package apply

import (
	"context"

	"pgfanout/internal/apply/copier"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// The leaves that exist at an upgrade or an adoption have no record of their first writer, and are classified by the XIDs of their
// rows; see store/functions/local_partitions.sql. Those do not show a load that has followed the attachment, but the publisher's bounds can.

// classifyPartitions precedes the session's first entry, so that the rows are those at the position of state. The monitor.FileChecker continues it.
func (s *session) classifyPartitions(ctx context.Context, state *order.State) error {
	if err := store.RegisterRestoredPartitions(ctx, s.control.Store.Conn); err != nil {
		return err
	}
	if err := s.excludeLocalPartitions(ctx, state); err != nil {
		return err
	}
	s.files.MayClassifyPartitions = true
	return s.control.Store.ID.ClassifyUnrecordedPartitions(ctx, s.control.Store.Conn)
}

// excludeLocalPartitions keeps the unrecorded leaves with rows outside the publisher's bounds from being accepted.
func (s *session) excludeLocalPartitions(ctx context.Context, state *order.State) error {
	id, conn := s.control.Store.ID, s.control.Store.Conn
	roots, err := id.ListUnrecordedRoots(ctx, conn)
	if len(roots) == 0 || state.Generation == 0 {
		return err
	}
	message, err := s.relay.GetClient().DescribeRoots(ctx, protocol.TargetsRequest{
		SlotRequest: protocol.SlotRequest{Subscription: s.subscription.Name}, LSN: state.Position.LSN,
	})
	if err != nil {
		return err
	}
	changes, err := entry.ParseSchemaChange(message)
	definitions := map[schema.TableName]schema.TableChange{}
	for _, change := range changes {
		definitions[change.After.Table.Name] = change
	}
	for name, root := range roots {
		if err == nil {
			err = copier.ComparePartitions(ctx, conn, id, root, name, definitions[name])
		}
	}
	return err
}
