package apply

import (
	"maps"
	"slices"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// maxDeferredSize bounds the changes of the deferred PREPAREs. Beyond it they are prepared.
const maxDeferredSize = 32 << 20

// deferredPrepares implements coalesce_resolved_prepares. It keeps a PREPARE in memory until its verdict, which
// then applies it as an ordinary transaction, or until the applier has read the whole change log. Meanwhile
// the PREPARE is among store.Settings.PreparesToResend, so that the relay sends it again to the next session.
//
// That saves both flushes of a two-phase transaction, so a subscriber that is behind catches up as fast as it
// does without any. It is off by default because it relaxes P3. Turn it on if `status` reports that verdict
// flushes limit a subscriber, and nothing there needs to see every GID (journal/coalesced-prepares.md).
type deferredPrepares struct {
	isEnabled bool
	entries   map[pg.LSN]*stagedEntry
	size      int
}

// takeEntry removes a PREPARE. It returns nil if that is not deferred.
func (d *deferredPrepares) takeEntry(lsn pg.LSN) *stagedEntry {
	prepare := d.entries[lsn]
	if prepare != nil {
		delete(d.entries, lsn)
		d.size -= prepare.size
	}
	return prepare
}

// addEntry plans or defers an entry whose rows are all staged.
func (b *batcher) addEntry(staged *stagedEntry) error {
	header := &staged.header
	switch {
	case !b.deferred.isEnabled:
	case staged.isVerdict():
		if prepare := b.deferred.takeEntry(header.PrepareLSN); prepare != nil {
			return b.planResolvedPrepare(prepare, header)
		}
	case header.Kind == entry.Prepare && len(b.records.state.CopyTables) == 0 && b.executor.getPreparedState(header.LSN) == schedule.Absent:
		return b.deferPrepare(staged)
	}
	return b.planEntry(staged)
}

func (b *batcher) deferPrepare(staged *stagedEntry) error {
	if err := b.submitVerdicts(); err != nil {
		return err
	}
	prepare := &stagedEntry{header: staged.header, changes: slices.Clone(staged.changes), size: staged.size}
	// A tuple would retain its whole receive buffer.
	for index := range prepare.changes {
		operation := &prepare.changes[index].Operation
		operation.Old = slices.Clone(operation.Old)
		operation.New = slices.Clone(operation.New)
	}
	b.deferred.entries[prepare.header.LSN] = prepare
	b.deferred.size += prepare.size
	b.records.setNeedsResend(prepare.header.LSN, true)
	b.records.advancePosition(&prepare.header)
	if b.deferred.size > maxDeferredSize {
		return b.planDeferredPrepares()
	}
	return nil
}

// planResolvedPrepare plans a commit at the verdict's position. After a rollback it has no changes.
func (b *batcher) planResolvedPrepare(prepare *stagedEntry, verdict *entry.Header) error {
	if err := b.submitVerdicts(); err != nil {
		return err
	}
	b.records.setNeedsResend(prepare.header.LSN, false)
	if verdict.Kind == entry.RollbackPrepared {
		return b.planEntry(&stagedEntry{header: *verdict})
	}
	prepare.header = *verdict
	prepare.header.Kind = entry.Commit
	return b.planEntry(prepare)
}

// planDeferredPrepares prepares the transactions that are in doubt at the current position.
func (b *batcher) planDeferredPrepares() error {
	for _, lsn := range slices.Sorted(maps.Keys(b.deferred.entries)) {
		if err := b.planEntry(b.deferred.takeEntry(lsn)); err != nil {
			return err
		}
	}
	return nil
}
