package verify

import (
	"cmp"
	"container/heap"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// The keys of a backlog that exceed its memory go to sorted temporary files, which findMismatches merges with its scan.

// spilledTuple is a loggedTuple without its values.
type spilledTuple struct {
	key     string // with the table's prefix
	details string // see formatDetails
}

// formatDetails is compact for the usual tuples, which have no lastingIndexes.
func formatDetails(tuple loggedTuple) string {
	switch {
	case tuple.count > 0:
		return ""
	case len(tuple.lastingIndexes) == 0:
		return "[]"
	}
	details, _ := json.Marshal(tuple.lastingIndexes) // never fails
	return string(details)
}

func parseDetails(details string) (tuple loggedTuple, err error) {
	if details == "" {
		return loggedTuple{count: 1}, nil
	}
	tuple.count = -1
	err = json.Unmarshal([]byte(details), &tuple.lastingIndexes)
	return tuple, err
}

// sortedRun is a file of tuples in the order of their keys, and otherwise in that of the log.
type sortedRun struct {
	file           *keyFile
	number         int
	remainingCount int
	current        spilledTuple
}

// runHeap implements heap.Interface for the runs that have a current tuple.
type runHeap []*sortedRun

func (h runHeap) Len() int { return len(h) }

func (h runHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare(h[left].current.key, h[right].current.key), cmp.Compare(h[left].number, h[right].number)) < 0
}

func (h runHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }

func (h *runHeap) Push(run any) { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// tupleSorter is an external sort of the tuples of all tables.
type tupleSorter struct {
	maxSize  int // of buffered
	buffered []spilledTuple
	size     int
	files    []*keyFile
	runs     runHeap // set by finish
}

// getTablePrefix orders the keys as forEachTable visits their tables.
func getTablePrefix(targetIndex int) string { return fmt.Sprintf("%08x", targetIndex) }

func (s *tupleSorter) addTuple(key string, tuple loggedTuple) error {
	spilled := spilledTuple{key, formatDetails(tuple)}
	s.buffered = append(s.buffered, spilled)
	if s.size += len(key) + len(spilled.details) + 2*valueOverhead; s.size < s.maxSize {
		return nil
	}
	return s.writeRun()
}

func (s *tupleSorter) writeRun() error {
	file, err := newKeyFile()
	if err != nil {
		return err
	}
	s.files = append(s.files, file)
	slices.SortStableFunc(s.buffered, func(left, right spilledTuple) int { return cmp.Compare(left.key, right.key) })
	for index := 0; err == nil && index < len(s.buffered); index++ {
		err = cmp.Or(file.add(s.buffered[index].key), file.add(s.buffered[index].details))
	}
	s.buffered, s.size = s.buffered[:0], 0
	return cmp.Or(err, file.rewind())
}

// finish ends the calls of addTuple.
func (s *tupleSorter) finish() (err error) {
	if len(s.buffered) > 0 {
		err = s.writeRun()
	}
	s.buffered = nil
	for number, file := range s.files {
		run := &sortedRun{file: file, number: number, remainingCount: file.keyCount / 2}
		err = cmp.Or(err, run.readTuple())
		s.runs = append(s.runs, run)
	}
	heap.Init(&s.runs)
	return err
}

func (r *sortedRun) readTuple() (err error) {
	r.remainingCount--
	if r.current.key, err = r.file.readKey(); err == nil {
		r.current.details, err = r.file.readKey()
	}
	return err
}

// peekKey returns the least remaining key, or "".
func (s *tupleSorter) peekKey() string {
	if len(s.runs) == 0 {
		return ""
	}
	return s.runs[0].current.key
}

// takeRow consumes the tuples of peekKey.
func (s *tupleSorter) takeRow() (changed changedRow, err error) {
	for key, isKnown := s.peekKey(), false; err == nil && s.peekKey() == key; isKnown = true {
		run := s.runs[0]
		tuple, parseErr := parseDetails(run.current.details)
		changed.addTuple(tuple, isKnown)
		if err = parseErr; run.remainingCount == 0 {
			heap.Pop(&s.runs)
		} else {
			err = cmp.Or(err, run.readTuple())
			heap.Fix(&s.runs, 0)
		}
	}
	return changed, err
}

func (s *tupleSorter) close() {
	for _, file := range s.files {
		file.close()
	}
}

// visitSpilledRows passes the table's spilled keys below limit to visit, or all if limit is "". It discards those of earlier tables.
func (t *tableBacklog) visitSpilledRows(limit string, visit func(key string, changed changedRow) error) error {
	end := t.spillPrefix + limit
	if limit == "" {
		end = t.spillPrefix + "\xff" // a key starts with a parenthesis or a hexadecimal digit
	}
	for key := t.sorter.peekKey(); key != "" && key < end; key = t.sorter.peekKey() {
		changed, err := t.sorter.takeRow()
		if err == nil && key > t.spillPrefix {
			err = visit(key[len(t.spillPrefix):], changed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeChangedRow follows visitSpilledRows with the same key.
func (t *tableBacklog) takeChangedRow(key string) (changed changedRow, isChanged bool, err error) {
	if changed, isChanged = t.rows[key]; isChanged {
		delete(t.rows, key)
	} else if isChanged = t.hasSpilledRows && t.sorter.peekKey() == t.spillPrefix+key; isChanged {
		changed, err = t.sorter.takeRow()
	}
	return changed, isChanged, err
}

// spilledMismatch is a mismatch of a spilled key, without that key.
type spilledMismatch struct {
	ExpectedCount, ActualCount int
	IsKept                     bool
	LastingIndexes             []int
}

// mismatchQueue holds the mismatches that have a restoration in memory, and the others in a file.
type mismatchQueue struct {
	retained []mismatch
	file     *keyFile // may be nil
}

func (q *mismatchQueue) add(found mismatch) (err error) {
	if found.restoration != nil {
		q.retained = append(q.retained, found)
		return nil
	}
	if q.file == nil {
		if q.file, err = newKeyFile(); err != nil {
			return err
		}
	}
	details, err := json.Marshal(spilledMismatch{found.expectedCount, found.actualCount, found.isKept, found.lastingIndexes})
	return cmp.Or(err, q.file.add(string(details)+"\n"+found.key))
}

// forEachBatch passes all mismatches to process, at most repairBatchKeyCount at a time.
func (q *mismatchQueue) forEachBatch(process func([]mismatch) error) error {
	processAll := func(all []mismatch) error {
		for batch := range slices.Chunk(all, repairBatchKeyCount) {
			if err := process(batch); err != nil {
				return err
			}
		}
		return nil
	}
	if err := processAll(q.retained); err != nil || q.file == nil {
		return err
	}
	return q.file.forEachBatch(func(records []string) error {
		all := make([]mismatch, len(records))
		for index, record := range records {
			details, key, _ := strings.Cut(record, "\n")
			var spilled spilledMismatch
			if err := json.Unmarshal([]byte(details), &spilled); err != nil {
				return err
			}
			all[index] = mismatch{
				key: key, expectedCount: spilled.ExpectedCount, actualCount: spilled.ActualCount, isChanged: true, isKept: spilled.IsKept,
				changedRow: changedRow{lastingIndexes: spilled.LastingIndexes},
			}
		}
		return processAll(all)
	})
}

func (q *mismatchQueue) close() {
	if q.file != nil {
		q.file.close()
	}
}
