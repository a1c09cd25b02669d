package batch

import (
	"net"

	"pgfanout/internal/config"
)

// minPollingCoreCount is the number of cores below which polling backends delay those that write (journal/decisions/verdict-cycle.md).
const minPollingCoreCount = 6

// IsPollingAllowed implements busy_wait. No query returns a server's number of cores, so the default forbids polling
// only for a subscriber on the applier's machine, which has coreCount.
func IsPollingAllowed(busyWait *bool, subscriberAddress net.Addr, coreCount int) bool {
	if busyWait != nil {
		return *busyWait
	}
	return !config.IsLocalAddress(subscriberAddress) || coreCount >= minPollingCoreCount
}
