package decode

import (
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// gapCause tells why WAL cannot be decoded. During a gap every commit is output as a Gap entry, so
// that a slot which starts inside the gap is lost too.
type gapCause uint8

const (
	noGap gapCause = iota
	// gapLowLevel lasts while wal_level is below logical.
	gapLowLevel
	// gapStaleCatalog occurs only in a checkpoint of version 1, where it stands for ErrStaleCatalog.
	gapStaleCatalog
)

var errLowWALLevel = failure.New(failure.CodeSlotLost, "the publisher ran with a wal_level below logical, so WAL lacks row changes")

func (d *Decoder) decodeParameterChange(record *wal.Record) error {
	isLogical, err := wal.ParseParameterChange(record)
	switch {
	case err != nil:
		return err
	case isLogical && d.gap == gapLowLevel:
		d.gap = noGap
	case !isLogical && d.gap == noGap:
		d.gap = gapLowLevel
		return d.entries.writeGap(d.newHeader(entry.Gap, record), nil)
	}
	return nil
}

// writeGap outputs a Gap entry in the position of header. The schema change may be nil.
func (w *entryWriter) writeGap(header entry.Header, change *schema.Change) error {
	header.Kind = entry.Gap
	header.PrepareLSN = 0
	if err := w.output.beginEntry(&header, nil, change); err != nil {
		return err
	}
	if err := w.output.writeMessages(entry.AppendFailure(nil, entry.Failure{Error: errLowWALLevel})); err != nil {
		return err
	}
	return w.output.endEntry()
}
