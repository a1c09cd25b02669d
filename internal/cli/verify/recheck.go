package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/cli/published"
)

const (
	maxRoundCount = 5
	// requiredStableRoundCount exceeds 1, because within one round a row can be inserted and deleted,
	// or reach the subscriber before its commit is visible on the publisher.
	requiredStableRoundCount = 2
)

// candidate is a key that is not yet known to be equal or different.
type candidate struct {
	key              string
	expected, actual version // the latest reads of the publisher and of the subscriber
	stableRoundCount int
	// hasChanged tells that the publisher's version changed between the first read and the start of
	// the latest round.
	hasChanged bool
	isChanging bool // the publisher's version changed during the latest round
}

func listKeys(candidates []*candidate) []string {
	keys := make([]string, len(candidates))
	for index, c := range candidates {
		keys[index] = c.key
	}
	return keys
}

// readVersions returns the current version of each key that has a row.
func (s *side) readVersions(ctx context.Context, keys []string) (map[string]version, error) {
	versions := map[string]version{}
	query := s.buildQuery("xmin", s.buildShortText(), s.buildLookup(keys))
	return versions, s.forEachRow(ctx, query, func(r row) { versions[r.key] = versions[r.key].add(r.version) })
}

func (s *side) forEachRow(ctx context.Context, query string, visit func(row)) error {
	return s.runQuery(ctx, query, func(values [][]byte) error {
		visit(parseRow(values))
		return nil
	})
}

// recheckRows decides a batch of candidates.
func (c *comparison) recheckRows(ctx context.Context, keys []string) error {
	startLSN, err := published.ReadCurrentLSN(ctx, c.publisherSide.conn)
	if err != nil {
		return err
	}
	expected, err := c.publisherSide.readVersions(ctx, keys)
	if err != nil {
		return err
	}
	pending := make([]*candidate, len(keys))
	for index, key := range keys {
		pending[index] = &candidate{key: key, expected: expected[key]}
	}
	for round := 0; round < maxRoundCount && len(pending) > 0; round++ {
		if pending, err = c.runRound(ctx, pending); err != nil {
			return err
		}
	}
	if len(pending) > 0 {
		c.checkHistory(ctx, pending, startLSN)
	}
	return ctx.Err()
}

// runRound returns the candidates that remain undecided.
func (c *comparison) runRound(ctx context.Context, pending []*candidate) ([]*candidate, error) {
	if err := c.waitForSubscriber(ctx); err != nil {
		return nil, err
	}
	keys := listKeys(pending)
	actual, err := c.subscriberSide.readVersions(ctx, keys)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(pending, func(row *candidate) bool { return row.stableRoundCount > 0 }) {
		if err := c.excludeInvisibleCommits(ctx); err != nil {
			return nil, err
		}
	}
	expected, err := c.publisherSide.readVersions(ctx, keys)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(pending, func(row *candidate) bool {
		isEqual := row.recordRound(expected[row.key], actual[row.key]) || c.acceptUnpublished(row.expected.count, row.actual.count)
		if !isEqual && row.stableRoundCount >= requiredStableRoundCount {
			c.decideDifference(row)
			return true
		}
		return isEqual
	}), nil
}

// excludeInvisibleCommits keeps a commit that only the subscriber shows from counting as a difference. Without
// access to the change log, the rounds alone decide.
func (c *comparison) excludeInvisibleCommits(ctx context.Context) error {
	lsn, status, err := c.waitForRelay(ctx)
	if err == nil {
		_, err = c.waitForVisibility(ctx, &status.Relay, lsn)
	}
	if errors.Is(err, errInvisibleCommit) {
		return err
	}
	return nil
}

// recordRound records the reads of one round, and reports whether they show the row to be equal.
func (c *candidate) recordRound(expected, actual version) (isEqual bool) {
	if actual.content == c.expected.content || actual.content == expected.content {
		return true
	}
	c.hasChanged = c.hasChanged || c.isChanging
	c.isChanging = expected != c.expected
	switch {
	case c.isChanging:
		c.stableRoundCount = 0
	case actual.count > expected.count && actual != c.actual:
		// An absent row has no version, so only the subscriber's version shows whether it is transient.
		c.stableRoundCount = 1
	default:
		c.stableRoundCount++
	}
	c.expected = expected
	c.actual = actual
	return false
}

// decideDifference adds a row that is known to differ to the result.
func (c *comparison) decideDifference(row *candidate) {
	if !c.acceptUndecided(row.expected.count, row.actual.count) {
		c.addDifference(row)
	}
}

func (c *comparison) addDifference(row *candidate) {
	if c.result.DifferenceCount++; len(c.result.Differences) >= c.MaxDifferences {
		return
	}
	difference := Difference{
		Kind: Different, Publisher: c.publisher.DecodeText(row.expected.text), Subscriber: c.publisher.DecodeText(row.actual.text),
		PublisherCount: row.expected.count, SubscriberCount: row.actual.count,
	}
	if row.actual.count == 0 {
		difference.Kind = Missing
	} else if row.expected.count == 0 {
		difference.Kind = Extra
	}
	if c.publisherSide.hasKey() {
		names := strings.ReplaceAll(c.publisherSide.formatKeyNames(), `"`, "")
		difference.Key = c.publisher.DecodeText(fmt.Sprintf("(%s)=%s", names, row.key))
	}
	c.result.Differences = append(c.result.Differences, difference)
}
