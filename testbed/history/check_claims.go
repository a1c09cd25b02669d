package history

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// claimChecker compares a subscriber's snapshots, in the order of their times, with the claims before them.
type claimChecker struct {
	*subscriberChecker
	// earliestReplyTimes holds, by rank, the time of the first acknowledgement of that or a later commit.
	earliestReplyTimes []time.Duration
	pendingClaims      []Claim
	pendingRewinds     []Period
	// rewindEndTime is that of the latest rewind. Claims that started before it are cancelled.
	rewindEndTime time.Duration
	// strongest is the claim in force that requires the longest prefix, of requiredLength.
	strongest      Claim
	requiredLength int
}

func (s *subscriberChecker) newClaimChecker() *claimChecker {
	times := make([]time.Duration, len(s.order))
	earliest := time.Duration(math.MaxInt64)
	for rank, id := range slices.Backward(s.order) {
		if transaction := &s.record.Transactions[id]; transaction.isCommitAcknowledged() {
			earliest = min(earliest, transaction.EndTime)
		}
		times[rank] = earliest
	}
	return &claimChecker{subscriberChecker: s, earliestReplyTimes: times, pendingClaims: s.subscriber.Claims, pendingRewinds: s.subscriber.Rewinds}
}

// checkPrefix checks that a snapshot has everything that was claimed before it was requested.
func (c *claimChecker) checkPrefix(sample Sample, prefixLength int) {
	for len(c.pendingRewinds) > 0 && c.pendingRewinds[0].StartTime < sample.Time {
		c.rewindEndTime = c.pendingRewinds[0].EndTime
		c.pendingRewinds = c.pendingRewinds[1:]
		c.requiredLength = 0
	}
	for len(c.pendingClaims) > 0 && c.pendingClaims[0].EndTime < sample.StartTime {
		c.addClaim(c.pendingClaims[0])
		c.pendingClaims = c.pendingClaims[1:]
	}
	if prefixLength < c.requiredLength {
		c.reportf(KindFalseSuccess, "%s, but the snapshot at %s lacks %s", c.strongest, sample.Time, c.describe(c.order[c.requiredLength-1]))
		c.requiredLength = 0
	}
}

func (c *claimChecker) addClaim(claim Claim) {
	if claim.StartTime < c.rewindEndTime {
		return
	}
	c.result.ClaimCount++
	length := c.countCommitsBefore(claim.ConfirmedLSN)
	if claim.ConfirmedLSN == 0 {
		length = sort.Search(len(c.order), func(rank int) bool { return c.earliestReplyTimes[rank] >= claim.StartTime })
	}
	for length > 0 && c.isSkipped[c.order[length-1]] {
		length--
	}
	if length > c.requiredLength {
		c.strongest = claim
		c.requiredLength = length
	}
}

func (c Claim) String() string {
	if c.ConfirmedLSN == 0 {
		return fmt.Sprintf("a wait from %s to %s succeeded", c.StartTime, c.EndTime)
	}
	return fmt.Sprintf("the status at %s was streaming with confirmed_lsn %s", c.EndTime, c.ConfirmedLSN)
}
