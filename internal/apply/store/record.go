package store

import (
	"slices"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// copyOrigin encodes IsRequested and IsCancelable of an entry.PendingCopy, which exclude each other.
type copyOrigin uint8

const (
	originOther copyOrigin = iota
	originOperator
	originFileCheck // from format version 5
)

func getCopyOrigin(pending entry.PendingCopy) copyOrigin {
	switch {
	case pending.IsRequested:
		return originOperator
	case pending.IsCancelable:
		return originFileCheck
	default:
		return originOther
	}
}

func listPendingCopies(r *order.Record) []entry.PendingCopy {
	if r.Settings == nil {
		return nil
	}
	return r.Settings.CopyTables
}

func appendCopiedTable(dst []byte, copied entry.PendingCopy) []byte {
	return schema.AppendTableName(dst, copied.Table)
}

func readCopiedTable(r *codec.Reader) entry.PendingCopy {
	return entry.PendingCopy{Table: schema.ReadTableName(r)}
}

// settingsForm tells which fields of order.Settings a record has.
type settingsForm uint8

const (
	settingsAbsent settingsForm = iota
	settingsPlain
	settingsExtended // from format version 5
)

func getSettingsForm(settings *order.Settings) settingsForm {
	switch {
	case settings == nil:
		return settingsAbsent
	case len(settings.RewoundTables)+len(settings.Switches) > 0:
		return settingsExtended
	default:
		return settingsPlain
	}
}

func appendExtendedSettings(dst []byte, settings *order.Settings) []byte {
	dst = codec.AppendList(dst, settings.Switches, func(dst []byte, id entry.SwitchID) []byte {
		return codec.AppendInteger(codec.AppendInteger(dst, id.LSN), id.Time)
	})
	return codec.AppendList(dst, settings.RewoundTables, func(dst []byte, table entry.RewoundTable) []byte {
		return codec.AppendInteger(codec.AppendAnchor(schema.AppendTableName(dst, table.Table), table.Anchor), table.Method)
	})
}

func readExtendedSettings(r *codec.Reader, settings *order.Settings) {
	settings.Switches = codec.ReadList(r, func(r *codec.Reader) entry.SwitchID {
		return entry.SwitchID{LSN: codec.ReadInteger[pg.LSN](r), Time: codec.ReadInteger[pg.Timestamp](r)}
	})
	settings.RewoundTables = codec.ReadList(r, func(r *codec.Reader) entry.RewoundTable {
		return entry.RewoundTable{Table: schema.ReadTableName(r), Anchor: r.ReadAnchor(), Method: codec.ReadInteger[entry.RewindMethod](r)}
	})
}

// appendRecord starts with the position, which pgfanout.get_applied_lsn parses.
func appendRecord(dst []byte, record *order.Record) []byte {
	dst = codec.AppendList(codec.AppendPosition(dst, record.Position), record.Prepared, func(dst []byte, prepared order.Prepared) []byte {
		return codec.AppendInteger(codec.AppendBytes(codec.AppendInteger(dst, prepared.LSN), prepared.GID), prepared.Time)
	})
	dst = codec.AppendList(dst, record.Verdicts, func(dst []byte, verdict order.Verdict) []byte {
		return codec.AppendPosition(codec.AppendBool(codec.AppendInteger(dst, verdict.PrepareLSN), verdict.IsCommit), verdict.Position)
	})
	dst = codec.AppendInteger(dst, getSettingsForm(record.Settings))
	if settings := record.Settings; settings != nil {
		dst = codec.AppendBool(codec.AppendBytes(codec.AppendInteger(dst, settings.Generation), settings.Encoding), settings.IsTwoPhase)
		dst = codec.AppendList(dst, settings.PreparesToResend, codec.AppendInteger)
		dst = codec.AppendList(dst, settings.CopyTables, appendCopiedTable)
		if getSettingsForm(settings) == settingsExtended {
			dst = appendExtendedSettings(dst, settings)
		}
	}
	dst = codec.AppendAnchor(dst, record.Position.Anchor)
	for _, verdict := range record.Verdicts {
		dst = codec.AppendAnchor(dst, verdict.Position.Anchor)
	}
	for _, pending := range listPendingCopies(record) {
		dst = codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, pending.Mode), pending.LSN), getCopyOrigin(pending))
	}
	hasKeys := slices.ContainsFunc(record.Prepared, func(prepared order.Prepared) bool { return prepared.Keys != "" })
	hasSkipList := record.Settings != nil && (len(record.Settings.Skipped) > 0 || hasKeys)
	if len(record.Deferred)+len(record.Undeferred) == 0 && !hasSkipList && !hasKeys {
		return dst
	}
	dst = codec.AppendList(codec.AppendList(dst, record.Deferred, codec.AppendInteger), record.Undeferred, codec.AppendInteger)
	if record.Settings != nil && len(record.Settings.Preempted) > 0 || hasSkipList {
		dst = codec.AppendList(dst, record.Settings.Preempted, codec.AppendInteger)
	}
	if hasSkipList {
		dst = codec.AppendList(dst, record.Settings.Skipped, func(dst []byte, skipped order.SkippedPrepare) []byte {
			return codec.AppendList(codec.AppendInteger(dst, skipped.LSN), skipped.CopiedTables, appendCopiedTable)
		})
	}
	if hasKeys {
		for _, prepared := range record.Prepared {
			dst = codec.AppendBytes(dst, prepared.Keys)
		}
	}
	return dst
}

func parseRecord(src []byte) (*order.Record, error) {
	r := codec.NewReader(src)
	record := &order.Record{Position: r.ReadPosition(), Prepared: codec.ReadList(r, func(r *codec.Reader) order.Prepared {
		return order.Prepared{LSN: codec.ReadInteger[pg.LSN](r), GID: r.ReadString(), Time: codec.ReadInteger[pg.Timestamp](r)}
	})}
	record.Verdicts = codec.ReadList(r, func(r *codec.Reader) order.Verdict {
		return order.Verdict{PrepareLSN: codec.ReadInteger[pg.LSN](r), IsCommit: r.ReadBool(), Position: r.ReadPosition()}
	})
	if form := codec.ReadInteger[settingsForm](r); form != settingsAbsent {
		record.Settings = &order.Settings{
			Generation: codec.ReadInteger[entry.Generation](r), Encoding: r.ReadString(), IsTwoPhase: r.ReadBool(),
			PreparesToResend: codec.ReadList(r, codec.ReadInteger[pg.LSN]),
			// In format version 1 the stream has omitted these tables, so it is held from the position.
			CopyTables: codec.ReadList(r, func(r *codec.Reader) entry.PendingCopy {
				return entry.PendingCopy{Table: schema.ReadTableName(r), LSN: record.Position.LSN}
			}),
		}
		if form == settingsExtended {
			readExtendedSettings(r, record.Settings)
		}
	}
	if !r.HasInput() {
		return record, r.Finish() // format version 1
	}
	record.Position.Anchor = r.ReadAnchor()
	for index := range record.Verdicts {
		record.Verdicts[index].Position.Anchor = r.ReadAnchor()
	}
	for index := range listPendingCopies(record) {
		pending := &record.Settings.CopyTables[index]
		pending.Mode = codec.ReadInteger[entry.CopyMode](r)
		pending.LSN = codec.ReadInteger[pg.LSN](r)
		origin := codec.ReadInteger[copyOrigin](r)
		pending.IsRequested, pending.IsCancelable = origin == originOperator, origin == originFileCheck
	}
	if r.HasInput() { // from format version 3
		record.Deferred = codec.ReadList(r, codec.ReadInteger[pg.LSN])
		record.Undeferred = codec.ReadList(r, codec.ReadInteger[pg.LSN])
	}
	if r.HasInput() && record.Settings != nil {
		record.Settings.Preempted = codec.ReadList(r, codec.ReadInteger[pg.LSN])
	}
	if r.HasInput() && record.Settings != nil { // from format version 4
		record.Settings.Skipped = codec.ReadList(r, func(r *codec.Reader) order.SkippedPrepare {
			return order.SkippedPrepare{LSN: codec.ReadInteger[pg.LSN](r), CopiedTables: codec.ReadList(r, readCopiedTable)}
		})
	}
	if r.HasInput() { // from format version 5
		for index := range record.Prepared {
			record.Prepared[index].Keys = order.Keys(r.ReadString())
		}
	}
	return record, r.Finish()
}
