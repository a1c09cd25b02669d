package faults

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"pgfanout/internal/base/pg"
)

var (
	lossPattern         = regexp.MustCompile(`(?m)^.*msg="slot is lost".*$`)
	erasedAnchorPattern = regexp.MustCompile(`the subscriber applied LSN (\S+) of timeline`)
)

// erasure tells which losses a failover or a restore of the publisher explains.
type erasure struct {
	survivingLSN pg.LSN // the new primary has all WAL up to it
	// isUnlisted is true if the new primary was no standby in publisher.dsn, so the relays kept no checkpoint for it.
	isUnlisted bool
	logOffsets []int // by relay index
}

// beginErasure makes checkErasure examine the losses from now to the end of the round.
func (a *actor) beginErasure(isUnlisted bool) error {
	lsn, _, err := a.markPosition(a.ctx)
	a.erasure = &erasure{survivingLSN: lsn, isUnlisted: isUnlisted}
	for _, relay := range a.Relays {
		a.erasure.logOffsets = append(a.erasure.logOffsets, len(relay.ReadLog()))
	}
	return err
}

// checkErasure reports each slot that the round has lost although its subscriber had no erased transaction.
func (c *campaign) checkErasure() (err error) {
	e := c.erasure
	c.erasure = nil
	if e == nil {
		return nil
	}
	for index, relay := range c.Relays {
		for _, line := range lossPattern.FindAllString(relay.ReadLog()[e.logOffsets[index]:], -1) {
			if !e.explainsLoss(line) {
				err = errors.Join(err, fmt.Errorf("a slot was lost without an erased transaction after %s: %s", e.survivingLSN, line))
			}
		}
	}
	return err
}

func (e *erasure) explainsLoss(line string) bool {
	if match := erasedAnchorPattern.FindStringSubmatch(line); match != nil {
		lsn, err := pg.ParseLSN(match[1])
		return err == nil && lsn > e.survivingLSN
	}
	return e.isUnlisted && strings.Contains(line, "no relay has")
}
