// Package prepares looks up prepared transactions and their verdicts in a change log.
package prepares

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
)

// scanHeaders visits the entries with after < EndLSN <= limit, until visit returns false. The log must
// have reached limit.
func scanHeaders(ctx context.Context, log *changelog.Log, after, limit pg.LSN, visit func(*entry.Header) bool) error {
	if after >= limit {
		return nil
	}
	reader, err := log.NewReader(ctx, after)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.KeepRowBlocks()
	var header entry.Header
	for isDone := false; !isDone; {
		messages, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		err = entry.ForEachMessage(messages, func(message entry.Message) error {
			if isDone || message.GetKind() != entry.MessageBegin {
				return nil
			}
			if err := entry.ParseBegin(message, &header); err != nil {
				return err
			}
			isDone = header.EndLSN > limit || !visit(&header) || header.EndLSN == limit
			return nil
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// FindHeaders returns the Prepare entries that the log has at the given LSNs.
func FindHeaders(ctx context.Context, log *changelog.Log, lsns []pg.LSN) (map[pg.LSN]entry.Header, error) {
	floorLSN := log.GetFloor()
	endLSN := log.GetEnd().LSN
	lsns = slices.DeleteFunc(slices.Sorted(slices.Values(lsns)), func(lsn pg.LSN) bool { return lsn < floorLSN || lsn >= endLSN })
	headers := map[pg.LSN]entry.Header{}
	for len(lsns) > 0 {
		err := scanHeaders(ctx, log, lsns[0], endLSN, func(header *entry.Header) bool {
			for len(lsns) > 0 && lsns[0] < header.EndLSN {
				if header.Kind == entry.Prepare && header.LSN == lsns[0] {
					headers[header.LSN] = *header
				}
				lsns = lsns[1:]
			}
			return len(lsns) > 0 && lsns[0]-header.EndLSN <= changelog.MaxScanDistance
		})
		if err != nil {
			return nil, err
		}
	}
	return headers, nil
}

// FindVerdicts returns the kinds of the entries that end the given Prepare entries, by prepare LSN.
// With an error it returns those that it has found so far.
func FindVerdicts(ctx context.Context, log *changelog.Log, headers map[pg.LSN]entry.Header) (map[pg.LSN]entry.Kind, error) {
	kinds := map[pg.LSN]entry.Kind{}
	verdicts, err := FindVerdictsAfter(ctx, log, 0, slices.Collect(maps.Keys(headers)))
	for lsn, verdict := range verdicts {
		kinds[lsn] = verdict.Kind
	}
	return kinds, err
}

// ListUnresolved returns the Prepare entries up to position whose verdicts follow it, in LSN order. It
// returns changelog.ErrBelowFloor if the log shows that it no longer has one of them.
func ListUnresolved(ctx context.Context, log *changelog.Log, position pg.LSN) ([]entry.Header, error) {
	startLSN, err := FindOldestUnresolvedLSN(ctx, log, position)
	if err != nil {
		return nil, err
	}
	unresolved := map[pg.LSN]entry.Header{}
	err = scanHeaders(ctx, log, startLSN, position, func(header *entry.Header) bool {
		if header.Kind == entry.Prepare {
			unresolved[header.LSN] = *header
		} else if header.IsVerdict() {
			delete(unresolved, header.PrepareLSN)
		}
		return true
	})
	return slices.SortedFunc(maps.Values(unresolved), func(left, right entry.Header) int { return cmp.Compare(left.LSN, right.LSN) }), err
}

// FindOldestUnresolvedLSN returns a lower bound of the Prepare entries that are unresolved at position.
// Each has its verdict before the next heartbeat, or is covered by that heartbeat.
func FindOldestUnresolvedLSN(ctx context.Context, log *changelog.Log, position pg.LSN) (pg.LSN, error) {
	oldestLSN := position
	// A heartbeat may end at position itself.
	err := scanHeaders(ctx, log, max(position-1, log.GetFloor()), ^pg.LSN(0), func(header *entry.Header) bool {
		isHeartbeat := header.Kind == entry.Heartbeat
		if header.IsVerdict() && header.EndLSN > position || isHeartbeat && header.PrepareLSN != 0 {
			oldestLSN = min(oldestLSN, header.PrepareLSN)
		}
		return !isHeartbeat
	})
	return oldestLSN, err
}

// FindVerdictsAfter returns the entries above after that end the Prepare entries at lsns, which the log may lack, by prepare LSN.
// With an error it returns those that it has found so far.
func FindVerdictsAfter(ctx context.Context, log *changelog.Log, after pg.LSN, lsns []pg.LSN) (map[pg.LSN]entry.Header, error) {
	verdicts := map[pg.LSN]entry.Header{}
	if len(lsns) == 0 {
		return verdicts, nil
	}
	lsns = slices.Sorted(slices.Values(lsns))
	err := scanHeaders(ctx, log, max(after, lsns[0], log.GetFloor()), log.GetEnd().LSN, func(header *entry.Header) bool {
		if _, isRequested := slices.BinarySearch(lsns, header.PrepareLSN); isRequested && header.IsVerdict() {
			verdicts[header.PrepareLSN] = *header
		}
		return len(verdicts) < len(lsns)
	})
	return verdicts, err
}
