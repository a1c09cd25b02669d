package stream

import (
	"cmp"
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/schema"
)

// newDeliveredStateReader returns publication.Filter.ReadDeliveredState for ascending LSNs. Nearby Prepare entries
// share one read of the log unless the slice may have changed between them.
func (o *Options) newDeliveredStateReader(ctx context.Context) func(pg.LSN) (*schema.State, error) {
	var state *schema.State
	var stableEndLSN pg.LSN // up to which state has the publications that are in force
	return func(prepareLSN pg.LSN) (*schema.State, error) {
		lsn := min(max(prepareLSN, o.LastCopyLSN), o.Position)
		if lsn <= stableEndLSN {
			return state, nil
		}
		state, stableEndLSN = nil, min(lsn+changelog.MaxScanDistance, o.Position)
		err := o.visitStates(ctx, lsn, stableEndLSN, func(visited *schema.State) {
			if state != nil {
				stableEndLSN = lsn
			}
			state = cmp.Or(state, visited)
		})
		return state, err
	}
}
