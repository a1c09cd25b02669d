package verify

import (
	"fmt"

	"pgfanout/internal/format/schema"
)

func (c *comparison) omitsAny(actions schema.Action) bool { return c.omittedActions&actions != 0 }

// mayKeepRows reports whether an unpublished change can have removed a row from the publisher.
func (c *comparison) mayKeepRows() bool {
	return c.omitsAny(schema.ActionUpdate | schema.ActionDelete | schema.ActionTruncate)
}

// acceptUnpublished counts a key whose rows differ, and returns true, if an unpublished change explains that.
func (c *comparison) acceptUnpublished(expectedCount, actualCount int) bool {
	switch {
	case actualCount > expectedCount && c.mayKeepRows():
		c.result.KeptCount += int64(actualCount - expectedCount)
	case actualCount < expectedCount && c.omitsAny(schema.ActionInsert),
		actualCount == expectedCount && c.omitsAny(schema.ActionInsert|schema.ActionUpdate):
		c.unpublishedCount++
		c.describeUnpublished()
	default:
		return false
	}
	return true
}

// acceptUndecided counts a missing row as undecided, and returns true, if an unpublished UPDATE can have given it
// its key or moved it into the row filter.
func (c *comparison) acceptUndecided(expectedCount, actualCount int) bool {
	if actualCount >= expectedCount || !c.omitsAny(schema.ActionUpdate) {
		return false
	}
	c.result.UndecidedCount++
	c.describeUnpublished()
	return true
}

func (c *comparison) describeUnpublished() {
	if c.result.UndecidedCount > 0 {
		c.result.Note = "the subscriber lacks rows, which an unpublished UPDATE can explain; `pgfanout verify --table` lists them"
	} else {
		c.result.Note = fmt.Sprintf("rows that differ by design, because its publications omit changes: %d", c.unpublishedCount)
	}
}

// markUnpublishedUndecided counts as undecided the rows whose difference only an unpublished change explains.
func (c *comparison) markUnpublishedUndecided() {
	c.result.UndecidedCount += c.unpublishedCount
	if c.mayKeepRows() {
		c.result.UndecidedCount += c.result.KeptCount
		c.result.KeptCount = 0
	}
}
