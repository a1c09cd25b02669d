package verify

import (
	"context"
	"errors"
	"fmt"
)

// rescanRows decides most candidates of a table in which each lookup reads all rows. It runs the rounds of
// recheckRows for all candidates at once, with one sorted scan for each read, so that the time does not grow
// with the product of rows and candidates. It adds the undecided keys, and those to be printed, to remaining.
func (c *comparison) rescanRows(ctx context.Context, candidates, remaining *keyFile) error {
	var reads []*keyFile // alternately of the publisher and of the subscriber
	for index := range 1 + 2*requiredStableRoundCount {
		read, err := newKeyFile()
		if err != nil {
			return err
		}
		defer read.close()
		reads = append(reads, read)
		source := &c.publisherSide
		if index%2 == 1 {
			source = &c.subscriberSide
			if err := c.waitForSubscriber(ctx); err != nil {
				return err
			}
		}
		if err := errors.Join(source.spoolVersions(ctx, candidates, read), read.rewind()); err != nil {
			return err
		}
	}
	printedCount := 0
	return candidates.forEachKey(func(key string) error {
		row, err := replayRounds(reads)
		switch {
		case row == nil:
			return err
		case row.stableRoundCount < requiredStableRoundCount:
		case c.acceptUnpublished(row.expected.count, row.actual.count), c.acceptUndecided(row.expected.count, row.actual.count):
			return nil
		case printedCount < c.MaxDifferences:
			printedCount++
		default:
			c.result.DifferenceCount++
			return nil
		}
		return remaining.add(key)
	})
}

// spoolVersions adds the current version of each candidate to output.
func (s *side) spoolVersions(ctx context.Context, candidates, output *keyFile) error {
	scan := s.openScan(ctx, s.source)
	defer scan.close()
	return candidates.forEachKey(func(key string) error {
		for scan.current.count > 0 && scan.current.key < key {
			scan.advanceRow()
		}
		found := scan.takeRows(key)
		return errors.Join(scan.err, output.add(fmt.Sprint(found.count, found.hashSum, found.xminSum)))
	})
}

// replayRounds consumes one version of each read. It returns nil if they show the row to be equal.
func replayRounds(reads []*keyFile) (*candidate, error) {
	versions := make([]version, len(reads))
	for index, read := range reads {
		text, err := read.readKey()
		if err == nil {
			_, err = fmt.Sscan(text, &versions[index].count, &versions[index].hashSum, &versions[index].xminSum)
		}
		if err != nil {
			return nil, err
		}
	}
	row := &candidate{expected: versions[0]}
	for index := 1; index < len(versions); index += 2 {
		if row.recordRound(versions[index+1], versions[index]) {
			return nil, nil
		}
	}
	return row, nil
}
