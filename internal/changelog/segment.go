package changelog

import (
	"fmt"
	"sort"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
)

// segment identifies one file of the log.
type segment struct {
	offset int64  // of its first block
	lsn    pg.LSN // every entry with a higher EndLSN begins in this segment or a later one
}

const segmentSuffix = ".segment"

func (s segment) getBaseName() string { return fmt.Sprintf("%016X-%016X", s.offset, uint64(s.lsn)) }

func (s segment) getName() string { return s.getBaseName() + segmentSuffix }

func parseSegmentName(name string) (s segment, isSegment bool) {
	offsetText, lsnText, _ := strings.Cut(strings.TrimSuffix(name, segmentSuffix), "-")
	offset, offsetErr := strconv.ParseUint(offsetText, 16, 63)
	lsn, lsnErr := strconv.ParseUint(lsnText, 16, 64)
	s = segment{offset: int64(offset), lsn: pg.LSN(lsn)}
	return s, offsetErr == nil && lsnErr == nil && s.getName() == name
}

// IsSegmentName reports whether name is that of a segment file.
func IsSegmentName(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment
}

// segmentList is in log order. Existing elements are never modified, so a copy needs no lock.
type segmentList []segment

// findOffset returns the index of the segment that contains offset, or -1 if all start above it.
func (list segmentList) findOffset(offset int64) int {
	return sort.Search(len(list), func(index int) bool { return list[index].offset > offset }) - 1
}

// findLSN returns the index of the last segment from which all entries above lsn can be read, or -1.
func (list segmentList) findLSN(lsn pg.LSN) int {
	return sort.Search(len(list), func(index int) bool { return list[index].lsn > lsn }) - 1
}

// getBelow returns the segments that start below offset.
func (list segmentList) getBelow(offset int64) segmentList { return list[:list.findOffset(offset-1)+1] }
