package message

import (
	"cmp"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

const (
	// firstUnpinnedTypeOID is the lowest OID of a type that a client cannot know without a Type message.
	firstUnpinnedTypeOID pg.OID = 10000
	// maxFrameSize is the size of the largest message that PostgreSQL sends.
	maxFrameSize = 1<<30 - 1
)

func newSizeError(size int) error {
	return failure.New(failure.CodeRowTooLarge, "the message of a row has %d bytes, expected at most %d", size, maxFrameSize)
}

type relationVersion struct {
	id              schema.TableID
	replicaIdentity byte
}

// DescribeTable appends the Type messages and the Relation message of table, unless the client has them.
// replicaIdentity is pg_class.relreplident.
func (e *Encoder) DescribeTable(table *schema.Table, replicaIdentity byte) error {
	version := relationVersion{table.ID, replicaIdentity}
	if e.sentRelations[table.OID] == version {
		return nil
	}
	e.sentRelations[table.OID] = version
	for _, column := range table.Columns {
		if column.Type.OID >= firstUnpinnedTypeOID {
			e.startFrame('Y', 0)
			e.appendObject(column.Type.OID, column.Type.GetBaseType().GetName())
			if err := e.finishFrame(); err != nil {
				return err
			}
		}
	}
	e.startFrame('R', 0)
	e.appendObject(table.OID, table.Name)
	e.Output = bigEndian.AppendUint16(append(e.Output, replicaIdentity), uint16(len(table.Columns)))
	for _, column := range table.Columns {
		e.appendByte(encodeBoolean(column.IsKey))
		e.appendString(column.Name)
		e.appendUint32(uint32(column.Type.OID))
		e.appendUint32(uint32(column.TypeModifier))
	}
	return e.finishFrame()
}

func (e *Encoder) appendObject(oid pg.OID, name schema.TableName) {
	if name.Namespace == "pg_catalog" {
		name.Namespace = ""
	}
	e.appendUint32(uint32(oid))
	e.appendString(name.Namespace)
	e.appendString(name.Name)
}

// AppendRow converts an Insert, Update or Delete message whose descriptor is table, which DescribeTable has received.
func (e *Encoder) AppendRow(lsn pg.LSN, table *schema.Table, change entry.Message) error {
	row, err := entry.ParseRow(change)
	if err != nil {
		return err
	}
	kind := change.GetKind()
	e.startFrame(byte(kind), lsn) // both formats use the letters I, U and D
	e.appendUint32(uint32(table.OID))
	switch hasOld := len(row.Old) > 0 || kind == entry.MessageDelete; {
	case hasOld && table.Identity == schema.IdentityFull:
		e.appendTuple('O', table, row.Old)
	case hasOld:
		e.appendTuple('K', table, row.Old)
	}
	if kind != entry.MessageDelete {
		e.appendTuple('N', table, row.New)
	}
	return e.finishFrame()
}

func (e *Encoder) appendTuple(marker byte, table *schema.Table, tuple entry.Tuple) {
	e.Output = bigEndian.AppendUint16(append(e.Output, marker), uint16(len(table.Columns)))
	for index := 0; index < len(table.Columns) && e.err == nil; index++ {
		var value entry.Value
		switch value, tuple, e.err = tuple.CutValue(); {
		case e.err != nil:
		case value.IsNull():
			e.appendByte('n')
		case value.IsUnchanged():
			e.appendByte('u')
		case e.format.IsBinary:
			data := value.GetData()
			e.Output = append(bigEndian.AppendUint32(append(e.Output, 'b'), uint32(len(data))), data...)
		default:
			if e.appendText(table.Columns[index].Type, value.GetData()); e.err != nil {
				e.err = failure.FromError(e.err, failure.CodeUnsupportedType).WithTable(table.Name).WithColumn(table.Columns[index].Name)
			}
		}
	}
}

func (e *Encoder) appendText(valueType *schema.Type, data []byte) {
	e.Output = append(e.Output, 't', 0, 0, 0, 0)
	start := len(e.Output)
	localizedType := datum.LocalizeMoney(valueType)
	output, err := datum.AppendText(e.Output, localizedType, data)
	if localizedType != valueType {
		err = cmp.Or(err, e.format.MoneyErr)
	}
	if e.err = err; err == nil {
		e.Output = output
		e.convertText(start)
		bigEndian.PutUint32(e.Output[start-4:], uint32(len(e.Output)-start))
	}
}
