package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// MessageRowBlock has a RowBlock as its body. It occurs only in the change log, whose readers replace
// it with its rows.
const MessageRowBlock MessageKind = 'Z'

// RowFile identifies a file of package rowfile that belongs to an entry.
type RowFile struct {
	EndLSN pg.LSN // of the entry
	Number int
}

// UnpublishedFileNumber is the number of the file that holds a Prepare entry's rows of unpublished tables.
const UnpublishedFileNumber = 0

// RowBlock stands for the Insert, Update and Delete messages in one block of a row file, and for their Position messages.
type RowBlock struct {
	File   RowFile
	Index  int
	Tables []BlockTable
}

// BlockTable is a descriptor to which the rows of a RowBlock refer.
type BlockTable struct {
	ID  schema.TableID
	OID pg.OID
}

// IsRow reports whether the kind is Insert, Update or Delete.
func (k MessageKind) IsRow() bool {
	return k == MessageInsert || k == MessageUpdate || k == MessageDelete
}

// AppendRowBlock appends a RowBlock message.
func AppendRowBlock(dst []byte, block RowBlock) []byte {
	message := codec.AppendInteger(StartMessage(dst, MessageRowBlock), block.File.EndLSN)
	message = codec.AppendInteger(codec.AppendInteger(message, block.File.Number), block.Index)
	return FinishMessage(codec.AppendList(message, block.Tables, func(dst []byte, table BlockTable) []byte {
		return codec.AppendInteger(codec.AppendInteger(dst, table.ID), table.OID)
	}), len(dst))
}

// ParseRowBlock decodes a RowBlock message.
func ParseRowBlock(message Message) (RowBlock, error) {
	return parseBody(message, func(r *codec.Reader) RowBlock {
		return RowBlock{
			File: RowFile{EndLSN: codec.ReadInteger[pg.LSN](r), Number: codec.ReadInteger[int](r)}, Index: codec.ReadInteger[int](r),
			Tables: codec.ReadList(r, func(r *codec.Reader) BlockTable {
				return BlockTable{ID: codec.ReadInteger[schema.TableID](r), OID: codec.ReadInteger[pg.OID](r)}
			}),
		}
	})
}
