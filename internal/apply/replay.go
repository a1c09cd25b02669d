package apply

import "pgfanout/internal/base/pg"

// lsnRange selects the entries that end after startLSN, and at or below endLSN.
type lsnRange struct{ startLSN, endLSN pg.LSN }

func (r lsnRange) containsEnd(endLSN pg.LSN) bool { return r.startLSN < endLSN && endLSN <= r.endLSN }
