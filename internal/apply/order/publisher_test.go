package order

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	// untrackedRow is a row whose dependencies the planner does not see, like a value of a second unique index.
	// A write that finds an unexpected version of it fails.
	untrackedRow = 0
	// rejectedRow is a row that the subscriber always rejects.
	rejectedRow = 1 << 20
	tableCount  = 4
	// triggerLock is a lock that only a trigger on the subscriber takes.
	triggerLock lockSet = 1 << tableCount
)

// lockSet has one bit for each table.
type lockSet uint8

// rowWrite replaces the version of a row, which is the LSN of the entry that wrote it.
type rowWrite struct {
	row                         int
	expectedVersion, newVersion pg.LSN
	exclusiveLocks              lockSet
	dependency                  schedule.CommitIndex
}

// streamEntry is an entry of the publisher. Its LSN is its index plus one, and it ends at the next LSN.
type streamEntry struct {
	entry.Header
	writes     []rowWrite
	verdictLSN pg.LSN // of a PREPARE, or 0
	isLarge    bool   // no batch can contain it
	// ddlLocks has the tables that the entry's DDL locks on the subscriber, but not on the publisher.
	ddlLocks lockSet
	// attachesPartition means that a PREPARE needs its ddlLocks only when it commits.
	attachesPartition bool
	requiresCopy      bool
}

// streamShape selects the features of a generated stream.
type streamShape struct {
	maxPreparedCount                               int
	hasUntrackedRow, hasDDL, hasTrigger, hasCopies bool
	hasRejectedRow                                 bool
}

// hasHiddenConflicts reports whether an entry can wait for a lock although the planner has ordered it.
func (s streamShape) hasHiddenConflicts() bool { return s.hasUntrackedRow || s.hasDDL || s.hasTrigger }

// modelPublisher generates entries that PostgreSQL can produce.
type modelPublisher struct {
	streamShape
	random                     *rand.Rand
	rowCount                   int
	prepareShare, verdictShare float64

	entries  []*streamEntry
	pending  []*streamEntry
	versions map[int]pg.LSN
	isLocked map[int]bool
}

func generateStream(random *rand.Rand, shape streamShape) []*streamEntry {
	p := &modelPublisher{
		streamShape: shape, random: random, rowCount: 2 << random.IntN(8), prepareShare: 0.5 * random.Float64(), verdictShare: 0.1 + 0.8*random.Float64(),
		versions: map[int]pg.LSN{}, isLocked: map[int]bool{untrackedRow: !shape.hasUntrackedRow},
	}
	// Only a verdict ends a conflict with a prepared transaction.
	for count := 20 + random.IntN(200); len(p.entries) < count || shape.hasHiddenConflicts() && len(p.pending) > 0; {
		lsn := pg.LSN(len(p.entries) + 1)
		next := &streamEntry{Header: entry.Header{Kind: entry.Heartbeat, Timeline: 1, XID: entry.SwitchXID + 1 + pg.XID(lsn), LSN: lsn, EndLSN: lsn + 1}}
		switch {
		case len(p.pending) > 0 && (len(p.entries) >= count || random.Float64() < p.verdictShare):
			p.generateVerdict(next)
		case random.IntN(20) > 0:
			p.generateTransaction(next)
		}
		p.entries = append(p.entries, next)
	}
	return p.entries
}

func (p *modelPublisher) generateVerdict(next *streamEntry) {
	index := p.random.IntN(len(p.pending))
	prepare := p.pending[index]
	p.pending = slices.Delete(p.pending, index, index+1)
	prepare.verdictLSN = next.LSN
	next.PrepareLSN = prepare.LSN
	next.XID = prepare.XID
	next.Kind = entry.CommitPrepared
	if p.random.IntN(4) == 0 {
		next.Kind = entry.RollbackPrepared
	}
	p.finishWrites(prepare.writes, next.Kind == entry.CommitPrepared)
}

func (p *modelPublisher) generateTransaction(next *streamEntry) {
	if p.hasRejectedRow && p.random.IntN(50) == 0 {
		next.writes = []rowWrite{{row: rejectedRow, newVersion: next.LSN}}
	} else {
		p.generateWrites(next)
	}
	if len(p.pending) < p.maxPreparedCount && p.random.Float64() < p.prepareShare {
		next.Kind = entry.Prepare
		next.GID = p.chooseFreeGID()
		next.attachesPartition = next.ddlLocks != 0 && p.random.IntN(2) == 0
		p.pending = append(p.pending, next)
	} else {
		next.Kind = entry.Commit
		next.requiresCopy = p.hasCopies && p.random.IntN(30) == 0
		p.finishWrites(next.writes, true)
	}
}

func (p *modelPublisher) generateWrites(next *streamEntry) {
	for range 1 + p.random.IntN(8) {
		if row := p.random.IntN(p.rowCount); !p.isLocked[row] {
			p.isLocked[row] = true
			next.writes = append(next.writes, rowWrite{row: row, expectedVersion: p.versions[row], newVersion: next.LSN})
		}
	}
	if p.hasTrigger && len(next.writes) > 0 && p.random.IntN(10) == 0 {
		next.writes[0].exclusiveLocks = triggerLock
	}
	if p.hasDDL && p.random.IntN(15) == 0 {
		next.ddlLocks = lockSet(1 + p.random.IntN(1<<tableCount-1))
	}
	next.isLarge = p.random.IntN(60) == 0
}

func (p *modelPublisher) finishWrites(writes []rowWrite, isCommit bool) {
	for _, write := range writes {
		p.isLocked[write.row] = false
		if isCommit {
			p.versions[write.row] = write.newVersion
		}
	}
}

func (p *modelPublisher) chooseFreeGID() string {
	for {
		gid := fmt.Sprint(p.random.IntN(len(p.pending) + 30))
		if !slices.ContainsFunc(p.pending, func(prepare *streamEntry) bool { return prepare.GID == gid }) {
			return gid
		}
	}
}
