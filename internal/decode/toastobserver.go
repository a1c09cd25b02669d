package decode

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
)

// ToastObserver learns of out-of-line values when their row's record is decoded, whether or not its transaction commits.
// It has no effect on the output, and must not wait for another process.
type ToastObserver interface {
	// ObserveValue receives the chunks of a value that the record has written. stored is valid only during the call.
	ObserveValue(table pg.OID, recordLSN pg.LSN, pointer datum.ToastPointer, stored []byte)
	// ObserveReference receives each reference that a row of the top-level transaction xid gets.
	ObserveReference(table pg.OID, xid pg.XID, reference entry.ToastReference)
}

// SetToastObserver replaces the observer, which may be nil.
func (d *Decoder) SetToastObserver(observer ToastObserver) { d.encoder.observer = observer }
