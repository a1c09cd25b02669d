package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Failure replaces a change that cannot be replicated. A subscription that receives it stops.
//
// The body is the table's OID, the cause, and the other fields of Error. Version 1 ends after the cause.
type Failure struct {
	Table pg.OID // 0 if the table is unknown, which stops every subscription
	Error *failure.Error
}

// AppendFailure appends a Failure message. One that has nothing but an unclassified cause has the
// encoding of version 1.
func AppendFailure(dst []byte, f Failure) []byte {
	message := codec.AppendInteger(StartMessage(dst, MessageFailure), f.Table)
	message = codec.AppendBytes(message, f.Error.Cause)
	if *f.Error != (failure.Error{Code: failure.CodeUnclassified, Cause: f.Error.Cause}) {
		message = codec.AppendBytes(message, f.Error.Code)
		message = schema.AppendTableName(message, f.Error.Table)
		message = codec.AppendBytes(message, f.Error.Column)
		message = codec.AppendInteger(message, f.Error.LSN)
		message = codec.AppendBytes(message, f.Error.RepairSQL)
	}
	return FinishMessage(message, len(dst))
}

// ParseFailure decodes a Failure message of either version.
func ParseFailure(message Message) (Failure, error) {
	return parseBody(message, func(r *codec.Reader) Failure {
		table := codec.ReadInteger[pg.OID](r)
		parsed := &failure.Error{Code: failure.CodeUnclassified, Cause: r.ReadString()}
		if r.HasInput() {
			parsed.Code = failure.Code(r.ReadString())
			parsed.Table = schema.ReadTableName(r)
			parsed.Column = r.ReadString()
			parsed.LSN = codec.ReadInteger[pg.LSN](r)
			parsed.RepairSQL = r.ReadString()
		}
		return Failure{Table: table, Error: parsed}
	})
}
