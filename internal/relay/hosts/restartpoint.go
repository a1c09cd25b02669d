package hosts

import (
	"math"

	"pgfanout/internal/base/pg"
)

// GetStandbyRedoLSN returns the lowest RedoLSN of the hosts other than primary, or the maximum LSN
// if there is none. Until its first checkpoint, a promoted standby logs no image of a page that was
// last changed after its RedoLSN.
func (m *Monitor) GetStandbyRedoLSN(primary Primary) pg.LSN {
	redoLSN := pg.LSN(math.MaxUint64)
	for _, standby := range m.ListStandbys(primary) {
		redoLSN = min(redoLSN, standby.RedoLSN)
	}
	return redoLSN
}
