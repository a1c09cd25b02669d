package stream

import (
	"context"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// ListCopyablePrepares returns those of PreparesToResend that a copy can replace; see holdForDeletedPrepare. A copy lacks
// the rows of a table that has left the slice, and of a transaction in doubt. So the log must have the verdict, and no
// schema change after the position. Each request of the copy repeats this check, and the last one covers its snapshot.
func (s *Sender) ListCopyablePrepares(ctx context.Context) (lsns []pg.LSN, err error) {
	isForSchemaChange := func(pending entry.PendingCopy) bool {
		return pending.Table != schema.TableName{} && !pending.IsRequested
	}
	if len(s.PreparesToResend) == 0 || slices.ContainsFunc(s.PendingCopies, isForSchemaChange) ||
		slices.ContainsFunc(s.TablePositions, func(position protocol.TablePosition) bool { return position.SliceRemovalLSN > s.PreparesToResend[0] }) {
		return nil, nil
	}
	endLSN := s.Log.GetEnd().LSN
	for _, staged := range s.Staged {
		endLSN = max(endLSN, staged.Snapshot.End.LSN)
	}
	hasSchemaChange := false
	err = ReadRange(ctx, s.getInternalSource(true), s.Position, endLSN, NewSelector(func(header *entry.Header) bool {
		if _, isResent := slices.BinarySearch(s.PreparesToResend, header.PrepareLSN); isResent && header.IsVerdict() {
			lsns = append(lsns, header.PrepareLSN)
		}
		return true
	}, func(messages []byte) error {
		return entry.ForEachMessage(messages, func(message entry.Message) error {
			hasSchemaChange = hasSchemaChange || message.GetKind() == entry.MessageSchema
			return nil
		})
	}))
	if err != nil || hasSchemaChange {
		return nil, err
	}
	return lsns, nil
}
