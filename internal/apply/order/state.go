package order

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// Prepared is a transaction that the subscriber has prepared.
type Prepared struct {
	LSN  pg.LSN // of the Prepare entry
	GID  string
	Time pg.Timestamp
	Keys Keys
}

// Verdict is the COMMIT PREPARED or ROLLBACK PREPARED that a record announces.
type Verdict struct {
	PrepareLSN pg.LSN
	IsCommit   bool
	Position   pg.Position // after the verdict
}

// Settings is the part of a State that changes rarely.
type Settings struct {
	Generation entry.Generation // 0 before the initial copy
	Encoding   string           // of the publisher, and so of the GIDs and names here
	IsTwoPhase bool
	// PreparesToResend lists Prepare entries below the position that the subscriber has yet to prepare.
	PreparesToResend []pg.LSN
	// Preempted lists the members of State.Deferred that the subscriber has prepared once, and rolled back for a later entry.
	// It can also list former members.
	Preempted  []pg.LSN
	Skipped    []SkippedPrepare
	CopyTables []entry.PendingCopy
	// Switches has the changes of publications that a relay has announced. The subscriber has applied those below its position.
	Switches []entry.SwitchID
	// RewoundTables is empty unless the stream is paused for the copy of a rewind.
	RewoundTables []entry.RewoundTable
}

// Record is one row of pgfanout.positions.
type Record struct {
	Position pg.Position
	// Prepared lists the transactions prepared since the last record, or all if Settings is not nil.
	Prepared []Prepared
	Verdicts []Verdict // directly follow the commit, in order
	Settings *Settings // makes the record complete: it does not depend on earlier ones
	// Deferred lists the additions to State.Deferred, as Prepared does, and Undeferred its members that have
	// ended without being prepared.
	Deferred, Undeferred []pg.LSN
	// IsIncomplete reports that a copy or one of PreparesToResend is pending after the record. It is stored only for readers in SQL.
	IsIncomplete bool
}

// State is the result of applying records in sequence.
type State struct {
	Settings
	Sequence int64 // of the last record
	Position pg.Position
	Prepared map[pg.LSN]Prepared // the transactions that await their verdict
	// Deferred has the Prepare entries below the position that are prepared only shortly before their verdict,
	// which the relay already had. Unlike PreparesToResend, their absence violates no promise.
	Deferred map[pg.LSN]bool
}

// Apply advances the state by one record, without its verdict. The state does not modify the
// record's slices.
func (s *State) Apply(record *Record) {
	if record.Settings != nil {
		s.Settings = *record.Settings
		s.Prepared = map[pg.LSN]Prepared{}
		s.Deferred = nil
	}
	s.Position = record.Position
	for _, lsn := range record.Deferred {
		s.addDeferred(lsn)
	}
	for _, lsn := range record.Undeferred {
		delete(s.Deferred, lsn)
	}
	for _, prepared := range record.Prepared {
		s.addPrepared(prepared)
	}
}

func (s *State) addDeferred(lsn pg.LSN) {
	if s.Deferred == nil {
		s.Deferred = map[pg.LSN]bool{}
	}
	s.Deferred[lsn] = true
}

// ListUnprepared returns the Prepare entries that the next stream must begin with.
func (s *State) ListUnprepared() []pg.LSN {
	return slices.AppendSeq(slices.Clone(s.PreparesToResend), maps.Keys(s.Deferred))
}

// HasPassed reports whether the entry at lsn precedes the position, and is no PREPARE that awaits its verdict.
func (s *State) HasPassed(lsn pg.LSN) bool {
	_, isPrepared := s.Prepared[lsn]
	return lsn < s.Position.LSN && !isPrepared && !s.Deferred[lsn] && !slices.Contains(s.PreparesToResend, lsn)
}

// addPrepared tracks a prepared transaction, which then needs no resend.
func (s *State) addPrepared(prepared Prepared) {
	s.Prepared[prepared.LSN] = prepared
	delete(s.Deferred, prepared.LSN)
	if index := slices.Index(s.PreparesToResend, prepared.LSN); index == 0 {
		s.PreparesToResend = s.PreparesToResend[1:]
	} else if index > 0 {
		s.PreparesToResend = slices.Concat(s.PreparesToResend[:index], s.PreparesToResend[index+1:])
	}
}

// ApplyVerdicts advances the state past verdicts.
func (s *State) ApplyVerdicts(verdicts ...Verdict) {
	for _, verdict := range verdicts {
		delete(s.Prepared, verdict.PrepareLSN)
		s.Position = verdict.Position
	}
}

// ListPrepared returns the tracked transactions in LSN order.
func (s *State) ListPrepared() []Prepared {
	return slices.SortedFunc(maps.Values(s.Prepared), func(left, right Prepared) int { return cmp.Compare(left.LSN, right.LSN) })
}

// ToRecord returns the complete record that produces the state.
func (s *State) ToRecord() *Record {
	settings := s.Settings
	return &Record{
		Position: s.Position, Prepared: s.ListPrepared(), Settings: &settings, Deferred: slices.Sorted(maps.Keys(s.Deferred)),
		IsIncomplete: s.NeedsCopy() || len(s.PreparesToResend) > 0,
	}
}

// Clone returns a state that changes independently.
func (s *State) Clone() *State {
	clone := *s
	clone.Prepared = maps.Clone(s.Prepared)
	clone.Deferred = maps.Clone(s.Deferred)
	return &clone
}

// ListUnresolved returns the Prepare entries below the position that the relay may have to send again.
func (s *State) ListUnresolved() []pg.LSN {
	return slices.AppendSeq(s.ListUnprepared(), maps.Keys(s.Prepared))
}

// GetRestartLSN returns the position from which the relay must retain the change log. DDL or a copy can roll back any
// transaction that is prepared, whether it is tracked or one of adoptions.
func (s *State) GetRestartLSN(adoptions map[pg.LSN]Adopted) pg.LSN {
	return slices.Min(slices.AppendSeq(append(s.ListUnresolved(), s.Position.LSN), maps.Keys(adoptions)))
}

// StateReader computes the state from the stored records.
type StateReader struct {
	State State
	// Verdicts is those of the last record, which State does not include.
	Verdicts []Verdict
}

// NewStateReader returns the reader for a subscriber without records.
func NewStateReader() *StateReader {
	return &StateReader{State: State{Prepared: map[pg.LSN]Prepared{}}}
}

// AddRecord takes the record with the next higher sequence number.
func (r *StateReader) AddRecord(sequence int64, record *Record) {
	// A record commits only after the verdicts of its predecessor.
	r.State.ApplyVerdicts(r.Verdicts...)
	r.State.Apply(record)
	r.State.Sequence = sequence
	r.Verdicts = record.Verdicts
}

// NeedsCopy reports whether the initial copy or that of a table is pending.
func (s *Settings) NeedsCopy() bool { return s.Generation == 0 || len(s.CopyTables) > 0 }

// IsPaused reports whether no entry is applied until a copy commits.
func (s *Settings) IsPaused() bool {
	return s.Generation == 0 || slices.ContainsFunc(s.CopyTables, entry.PendingCopy.IsPaused)
}

// AddPendingCopy records that a table must be copied. A stream that is held for the table stays held.
func (s *Settings) AddPendingCopy(added entry.PendingCopy) {
	s.CopyTables = slices.Clone(s.CopyTables)
	index := slices.IndexFunc(s.CopyTables, func(pending entry.PendingCopy) bool { return pending.Table == added.Table })
	if index < 0 {
		s.CopyTables = append(s.CopyTables, added)
		return
	}
	pending := &s.CopyTables[index]
	if !pending.IsPaused() && added.Mode != entry.CopyModeWiden || added.Mode == entry.CopyModeExclude {
		pending.Mode = added.Mode
	}
	if pending.LSN == 0 {
		pending.LSN = added.LSN
	}
	pending.IsRequested = pending.IsRequested || added.IsRequested
	pending.IsCancelable = pending.IsCancelable && added.IsCancelable
}

// HoldForRequestedCopies holds the stream for the copies that an operator has requested, and reports whether
// that has changed the state.
func (s *Settings) HoldForRequestedCopies() (hasChanged bool) {
	for _, pending := range s.CopyTables {
		if pending.IsRequested && !pending.IsPaused() {
			s.AddPendingCopy(entry.PendingCopy{Table: pending.Table, Mode: entry.CopyModePause})
			hasChanged = true
		}
	}
	return hasChanged
}
