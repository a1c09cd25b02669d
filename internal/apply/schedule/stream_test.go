package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"pgfanout/internal/base/pg"
)

type entryKind uint8

const (
	commitEntry entryKind = iota
	prepareEntry
	verdictEntry
)

// untrackedRow is a row whose dependencies the planner does not see, like a value of a second unique index.
// A write that finds an unexpected version of it fails.
const untrackedRow = 0

// rowWrite replaces the version of a row, which is the LSN of the entry that wrote it.
type rowWrite struct {
	row                         int
	expectedVersion, newVersion pg.LSN
	isConflict                  bool // the subscriber always rejects the write
	dependency                  CommitIndex
}

// streamEntry is an entry of the publisher. Its LSN is its index in the stream plus one.
type streamEntry struct {
	kind    entryKind
	lsn     pg.LSN
	writes  []rowWrite
	gid     string
	verdict Verdict
}

// generateStream returns entries that a publisher can produce, with at most maxPreparedCount pending at once.
func generateStream(random *rand.Rand, maxPreparedCount int, hasUntrackedRow bool) (entries []streamEntry) {
	rowCount := 2 << random.IntN(8)
	prepareShare := 0.5 * random.Float64()
	verdictShare := 0.1 + 0.8*random.Float64()
	versions := map[int]pg.LSN{}
	isLocked := map[int]bool{untrackedRow: !hasUntrackedRow}
	finishWrites := func(writes []rowWrite, isCommit bool) {
		for _, write := range writes {
			isLocked[write.row] = false
			if isCommit {
				versions[write.row] = write.newVersion
			}
		}
	}
	var pending []streamEntry
	for index := range 20 + random.IntN(250) {
		next := streamEntry{lsn: pg.LSN(index + 1)}
		if len(pending) > 0 && random.Float64() < verdictShare {
			endedIndex := random.IntN(len(pending))
			next.kind = verdictEntry
			next.verdict = Verdict{PrepareLSN: pending[endedIndex].lsn, IsCommit: random.IntN(4) > 0}
			finishWrites(pending[endedIndex].writes, next.verdict.IsCommit)
			pending = slices.Delete(pending, endedIndex, endedIndex+1)
			entries = append(entries, next)
			continue
		}
		for range 1 + random.IntN(8) {
			if row := random.IntN(rowCount); !isLocked[row] {
				isLocked[row] = true
				next.writes = append(next.writes, rowWrite{row: row, expectedVersion: versions[row], newVersion: next.lsn})
			}
		}
		if len(pending) < maxPreparedCount && random.Float64() < prepareShare {
			next.kind = prepareEntry
			next.gid = chooseFreeGID(random, pending)
			pending = append(pending, next)
		} else {
			finishWrites(next.writes, true)
		}
		entries = append(entries, next)
	}
	return entries
}

func chooseFreeGID(random *rand.Rand, pending []streamEntry) string {
	for {
		gid := fmt.Sprint(random.IntN(len(pending) + 30))
		if !slices.ContainsFunc(pending, func(prepare streamEntry) bool { return prepare.gid == gid }) {
			return gid
		}
	}
}

// addConflict makes the subscriber reject a random entry, and returns its LSN, or 0 if that has no rows.
func addConflict(random *rand.Rand, entries []streamEntry) pg.LSN {
	chosen := entries[random.IntN(len(entries))]
	if len(chosen.writes) == 0 {
		return 0
	}
	chosen.writes[len(chosen.writes)-1].isConflict = true
	return chosen.lsn
}
