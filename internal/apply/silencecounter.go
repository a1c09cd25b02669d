package apply

import (
	"fmt"
	"time"
)

// stallTimeout is how long the subscriber may give no answer while none of the applier's backends works.
const stallTimeout = 10 * time.Second

const maxSilenceDoublingCount = 6

// silenceCounter counts the successive checks at which some writers have awaited backends that neither answer nor work.
type silenceCounter struct {
	lastResponseCount int64
	idleCheckCount    int
}

// observeCounts reports whether the writers wait, and have had no response since the previous call.
func (c *silenceCounter) observeCounts(responseCount, awaitCount int64) bool {
	if responseCount != c.lastResponseCount || awaitCount == 0 {
		*c = silenceCounter{lastResponseCount: responseCount}
		return false
	}
	return true
}

// recordCheck fails at the timeout. Buffers hide the progress of a slow link, so each further attempt has four times as long.
func (c *silenceCounter) recordCheck(isWorking bool, restartCount *int) error {
	if c.idleCheckCount++; isWorking {
		c.idleCheckCount = 0
	}
	if timeout := stallTimeout << min(*restartCount*2, maxSilenceDoublingCount); c.idleCheckCount > int(timeout/confirmInterval) {
		*restartCount++
		return fmt.Errorf("a connection to the subscriber has been silent for %s", timeout)
	}
	return nil
}
