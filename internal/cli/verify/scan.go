package verify

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
)

// content summarizes all rows with one key. The zero value means that there is none.
type content struct {
	count   int
	hashSum uint64
}

// version is a content, with the transactions that wrote it.
type version struct {
	content
	xminSum uint64
	text    string // of one of the rows
}

// keptText is the text that a scan returns for a row that satisfies side.keptCondition.
const keptText = "kept"

// hasKeptRows reports whether a scanned version has rows beyond expectedCount that the subscriber may keep.
func (v version) hasKeptRows(expectedCount int) bool {
	return v.text == keptText && v.count > expectedCount
}

// row is a result row of side.buildQuery.
type row struct {
	key string
	version
}

// parseRow takes the values in binary format.
func parseRow(values [][]byte) row {
	hash, xmin := binary.LittleEndian.Uint64(values[1]), binary.BigEndian.Uint32(values[2])
	return row{string(values[0]), version{content{1, hash}, uint64(xmin), string(values[3])}}
}

func (v version) add(other version) version {
	return version{content{v.count + other.count, v.hashSum + other.hashSum}, v.xminSum + other.xminSum, max(v.text, other.text)}
}

// cursor reads rows in key order.
type cursor struct {
	next    func() (row, bool)
	close   func()
	current row // its count is 0 at the end
	err     error
}

func (c *cursor) advanceRow() { c.current, _ = c.next() }

// takeRows consumes the rows that have the key.
func (c *cursor) takeRows(key string) (sum version) {
	for c.current.count > 0 && c.current.key == key {
		sum = sum.add(c.current.version)
		c.advanceRow()
	}
	return sum
}

// openScan returns with the first row, after the sort.
func (s *side) openScan(ctx context.Context, source string) *cursor {
	scan := &cursor{}
	scan.next, scan.close = iter.Pull(func(yield func(row) bool) {
		scan.err = s.runQuery(ctx, s.buildScan(source), func(values [][]byte) error {
			if !yield(parseRow(values)) {
				return context.Canceled
			}
			return nil
		})
	})
	scan.advanceRow()
	return scan
}

// mergeRows visits each key of either source, which is a side.source or the result of side.buildLookup.
func (c *comparison) mergeRows(ctx context.Context, publisherSource, subscriberSource string, visit func(key string, expected, actual version) error) error {
	// Starting both scans at once keeps the snapshots close together, and thus the candidates few.
	var right *cursor
	started := make(chan struct{})
	go func() {
		defer close(started)
		right = c.subscriberSide.openScan(ctx, subscriberSource)
	}()
	left := c.publisherSide.openScan(ctx, publisherSource)
	<-started
	defer left.close()
	defer right.close()
	for left.err == nil && right.err == nil && left.current.count+right.current.count > 0 {
		key := left.current.key
		if left.current.count == 0 || (right.current.count > 0 && right.current.key < key) {
			key = right.current.key
		}
		expected := left.takeRows(key)
		actual := right.takeRows(key)
		c.result.RowCount += int64(expected.count)
		if err := cmp.Or(left.err, right.err); err != nil {
			return err
		}
		if err := visit(key, expected, actual); err != nil {
			return err
		}
	}
	return errors.Join(left.err, right.err)
}
