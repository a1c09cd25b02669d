package connection

import (
	"fmt"
	"time"
)

// StallTimeout is how long the subscriber may give no answer while none of the applier's backends works.
const StallTimeout = 10 * time.Second

const maxSilenceDoublingCount = 6

// SilenceCounter counts the successive checks at which some writers have awaited backends that neither answer nor work.
type SilenceCounter struct {
	lastResponseCount int64
	idleCheckCount    int
}

// ObserveCounts reports whether the writers wait, and have had no response since the previous call.
func (c *SilenceCounter) ObserveCounts(responseCount, awaitCount int64) bool {
	if responseCount != c.lastResponseCount || awaitCount == 0 {
		*c = SilenceCounter{lastResponseCount: responseCount}
		return false
	}
	return true
}

// RecordCheck fails at the timeout. Buffers hide the progress of a slow link, so each further attempt has four times as long.
func (c *SilenceCounter) RecordCheck(isWorking bool, restartCount *int) error {
	if c.idleCheckCount++; isWorking {
		c.idleCheckCount = 0
	}
	if timeout := StallTimeout << min(*restartCount*2, maxSilenceDoublingCount); c.idleCheckCount > int(timeout/ConfirmInterval) {
		*restartCount++
		return fmt.Errorf("a connection to the subscriber has been silent for %s", timeout)
	}
	return nil
}
