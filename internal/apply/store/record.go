package store

import (
	"cmp"
	"maps"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// Prepared is a transaction that the subscriber has prepared.
type Prepared struct {
	LSN  pg.LSN // of the Prepare entry
	GID  string
	Time pg.Timestamp
}

// Verdict is the COMMIT PREPARED or ROLLBACK PREPARED that a record announces.
type Verdict struct {
	PrepareLSN pg.LSN
	IsCommit   bool
	Position   pg.Position // after the verdict
}

// Settings is the part of a State that changes rarely.
type Settings struct {
	Generation protocol.Generation // 0 before the initial copy
	Encoding   string              // of the publisher, and so of the GIDs and names here
	IsTwoPhase bool
	// PreparesToResend lists Prepare entries below the position that the subscriber has yet to prepare.
	PreparesToResend []pg.LSN
	CopyTables       []entry.PendingCopy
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
		s.AddDeferred(lsn)
	}
	for _, lsn := range record.Undeferred {
		delete(s.Deferred, lsn)
	}
	for _, prepared := range record.Prepared {
		s.AddPrepared(prepared)
	}
}

// AddDeferred adds a Prepare entry to Deferred.
func (s *State) AddDeferred(lsn pg.LSN) {
	if s.Deferred == nil {
		s.Deferred = map[pg.LSN]bool{}
	}
	s.Deferred[lsn] = true
}

// ListUnprepared returns the Prepare entries that the next stream must begin with.
func (s *State) ListUnprepared() []pg.LSN {
	return slices.AppendSeq(slices.Clone(s.PreparesToResend), maps.Keys(s.Deferred))
}

// AddPrepared tracks a prepared transaction, which then needs no resend.
func (s *State) AddPrepared(prepared Prepared) {
	s.Prepared[prepared.LSN] = prepared
	delete(s.Deferred, prepared.LSN)
	if index := slices.Index(s.PreparesToResend, prepared.LSN); index >= 0 {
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
	return &Record{Position: s.Position, Prepared: s.ListPrepared(), Settings: &settings, Deferred: slices.Sorted(maps.Keys(s.Deferred))}
}

// Clone returns a state that changes independently.
func (s *State) Clone() *State {
	clone := *s
	clone.Prepared = maps.Clone(s.Prepared)
	clone.Deferred = maps.Clone(s.Deferred)
	return &clone
}

func (r *Record) listPendingCopies() []entry.PendingCopy {
	if r.Settings == nil {
		return nil
	}
	return r.Settings.CopyTables
}

func appendRecord(dst []byte, record *Record) []byte {
	dst = codec.AppendList(codec.AppendPosition(dst, record.Position), record.Prepared, func(dst []byte, prepared Prepared) []byte {
		return codec.AppendInteger(codec.AppendBytes(codec.AppendInteger(dst, prepared.LSN), prepared.GID), prepared.Time)
	})
	dst = codec.AppendList(dst, record.Verdicts, func(dst []byte, verdict Verdict) []byte {
		return codec.AppendPosition(codec.AppendBool(codec.AppendInteger(dst, verdict.PrepareLSN), verdict.IsCommit), verdict.Position)
	})
	dst = codec.AppendBool(dst, record.Settings != nil)
	if settings := record.Settings; settings != nil {
		dst = codec.AppendBool(codec.AppendBytes(codec.AppendInteger(dst, settings.Generation), settings.Encoding), settings.IsTwoPhase)
		dst = codec.AppendList(dst, settings.PreparesToResend, codec.AppendInteger)
		dst = codec.AppendList(dst, settings.CopyTables, func(dst []byte, pending entry.PendingCopy) []byte {
			return schema.AppendTableName(dst, pending.Table)
		})
	}
	dst = codec.AppendAnchor(dst, record.Position.Anchor)
	for _, verdict := range record.Verdicts {
		dst = codec.AppendAnchor(dst, verdict.Position.Anchor)
	}
	for _, pending := range record.listPendingCopies() {
		dst = codec.AppendBool(codec.AppendInteger(codec.AppendInteger(dst, pending.Mode), pending.LSN), pending.IsRequested)
	}
	if len(record.Deferred)+len(record.Undeferred) == 0 {
		return dst
	}
	return codec.AppendList(codec.AppendList(dst, record.Deferred, codec.AppendInteger), record.Undeferred, codec.AppendInteger)
}

func parseRecord(src []byte) (*Record, error) {
	r := codec.NewReader(src)
	record := &Record{Position: r.ReadPosition(), Prepared: codec.ReadList(r, func(r *codec.Reader) Prepared {
		return Prepared{LSN: codec.ReadInteger[pg.LSN](r), GID: r.ReadString(), Time: codec.ReadInteger[pg.Timestamp](r)}
	})}
	record.Verdicts = codec.ReadList(r, func(r *codec.Reader) Verdict {
		return Verdict{PrepareLSN: codec.ReadInteger[pg.LSN](r), IsCommit: r.ReadBool(), Position: r.ReadPosition()}
	})
	if r.ReadBool() {
		record.Settings = &Settings{
			Generation: codec.ReadInteger[protocol.Generation](r), Encoding: r.ReadString(), IsTwoPhase: r.ReadBool(),
			PreparesToResend: codec.ReadList(r, codec.ReadInteger[pg.LSN]),
			// In format version 1 the stream has omitted these tables, so it is held from the position.
			CopyTables: codec.ReadList(r, func(r *codec.Reader) entry.PendingCopy {
				return entry.PendingCopy{Table: schema.ReadTableName(r), LSN: record.Position.LSN}
			}),
		}
	}
	if !r.HasInput() {
		return record, r.Finish() // format version 1
	}
	record.Position.Anchor = r.ReadAnchor()
	for index := range record.Verdicts {
		record.Verdicts[index].Position.Anchor = r.ReadAnchor()
	}
	for index := range record.listPendingCopies() {
		pending := &record.Settings.CopyTables[index]
		pending.Mode = codec.ReadInteger[entry.CopyMode](r)
		pending.LSN = codec.ReadInteger[pg.LSN](r)
		pending.IsRequested = r.ReadBool()
	}
	if r.HasInput() { // from format version 3
		record.Deferred = codec.ReadList(r, codec.ReadInteger[pg.LSN])
		record.Undeferred = codec.ReadList(r, codec.ReadInteger[pg.LSN])
	}
	return record, r.Finish()
}
