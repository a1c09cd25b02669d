package entry

import (
	"encoding/binary"

	"pgfanout/internal/base/pg"
)

// ToastReference is an unchanged TOAST value that also tells where the publisher stores it. Version 4 has it in an Update
// that changes the replica identity. Its tag is a two-byte encoding of tag 1, which no varint has:
//
//	0x81 0x00 | record LSN u64 | relation OID u32 | value OID u32 | raw size u32 | stored size u32 | oldest open XID u32
type ToastReference struct {
	RecordLSN   pg.LSN // of the UPDATE
	RelationOID pg.OID // of the TOAST relation
	ValueOID    pg.OID
	RawSize     int // without a header
	StoredSize  int // below RawSize if the value is compressed
	// OldestOpenXID is such that every transaction with an older XID had ended or was prepared while the UPDATE held its row lock. It is 0 if unknown.
	OldestOpenXID pg.XID
}

const (
	toastReferenceTag  = 0x80 | tagUnchanged
	toastReferenceSize = 30
)

// AppendToastReference appends a value for which IsUnchanged holds.
func AppendToastReference(dst []byte, reference ToastReference) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, toastReferenceTag, 0), uint64(reference.RecordLSN))
	for _, field := range [...]uint32{uint32(reference.RelationOID), uint32(reference.ValueOID), uint32(reference.RawSize), uint32(reference.StoredSize), uint32(reference.OldestOpenXID)} {
		dst = binary.LittleEndian.AppendUint32(dst, field)
	}
	return dst
}

func (v Value) isToastReference() bool { return v[0] == toastReferenceTag && v[1] == 0 }

// GetToastReference returns the argument of AppendToastReference, or false for any other value.
func (v Value) GetToastReference() (ToastReference, bool) {
	if !v.isToastReference() {
		return ToastReference{}, false
	}
	return ToastReference{
		RecordLSN: pg.LSN(binary.LittleEndian.Uint64(v[2:])), RelationOID: pg.OID(binary.LittleEndian.Uint32(v[10:])), ValueOID: pg.OID(binary.LittleEndian.Uint32(v[14:])),
		RawSize: int(binary.LittleEndian.Uint32(v[18:])), StoredSize: int(binary.LittleEndian.Uint32(v[22:])),
		OldestOpenXID: pg.XID(binary.LittleEndian.Uint32(v[26:])),
	}, true
}
