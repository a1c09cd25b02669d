package oracle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"

	"pgfanout/internal/base/pg"
)

const (
	maxDifferenceCount  = 5
	messagePrefixOffset = 10
)

// StreamTransaction is a transaction, a verdict or a nontransactional message of a pgoutput stream.
type StreamTransaction struct {
	Begin, Outcome Message // only a transaction has Data in Begin
	Origin         Message
	Changes        []StreamChange
}

// StreamChange is a row, Truncate or Message message, with what the stream has said about its tables.
type StreamChange struct {
	Message
	// Descriptions has, for each table, the last Relation message and the Type messages directly before it.
	Descriptions [][]byte
	Relations    []*pglogrepl.RelationMessage
}

// gidOffsets has the position of the GID in each message that ends a phase of a prepared transaction.
var gidOffsets = map[byte]int{'P': 30, 'K': 30, 'r': 38}

func (t *StreamTransaction) getKind() byte { return t.Outcome.Data[0] }

func (t *StreamTransaction) getGID() string {
	if offset, isPrepared := gidOffsets[t.getKind()]; isPrepared {
		return string(t.Outcome.Data[offset:])
	}
	return ""
}

func (t *StreamTransaction) getFirstLSN() pg.LSN { return max(t.Begin.WALStart, t.Origin.WALStart) }

func (t *StreamTransaction) getXID() pg.XID {
	offset := map[byte]int{'B': 17, 'b': 25}[t.Begin.Data[0]]
	return pg.XID(binary.BigEndian.Uint32(t.Begin.Data[offset:]))
}

func (t *StreamTransaction) String() string {
	return fmt.Sprintf("transaction %c from %s to %s with %d changes", t.getKind(), t.getFirstLSN(), t.Outcome.WALStart, len(t.Changes))
}

// GroupMessages divides a stream into transactions. It omits the changes of the relays' own tables, and pgfanout's own logical messages.
func GroupMessages(messages []Message) (transactions []StreamTransaction, err error) {
	var open StreamTransaction
	var types []byte
	descriptions, relations := map[uint32][]byte{}, map[uint32]*pglogrepl.RelationMessage{}
	for _, message := range messages {
		switch kind := message.Data[0]; {
		case kind == 'B' || kind == 'b':
			open = StreamTransaction{Begin: message}
		case kind == 'O':
			open.Origin = message
		case kind == 'M' && bytes.HasPrefix(message.Data[messagePrefixOffset:], []byte("pgfanout\x00")):
		case message.IsOutcome():
			open.Outcome = message
			transactions, open = append(transactions, open), StreamTransaction{}
		case kind == 'Y':
			types = append(types, message.Data...)
		default:
			parsed, err := pglogrepl.Parse(message.Data)
			if err != nil {
				return nil, err
			}
			if relation, isRelation := parsed.(*pglogrepl.RelationMessage); isRelation {
				normalizeIdentity(message.Data, relation)
				descriptions[relation.RelationID], relations[relation.RelationID], types = append(types, message.Data...), relation, nil
				continue
			}
			change := StreamChange{Message: message}
			for _, oid := range listRelationOIDs(parsed) {
				if relations[oid] == nil {
					return nil, fmt.Errorf("message %.40q precedes the Relation message of OID %d", message.Data, oid)
				}
				change.Descriptions, change.Relations = append(change.Descriptions, descriptions[oid]), append(change.Relations, relations[oid])
			}
			if len(change.Relations) == 0 || change.Relations[0].Namespace != "pgfanout" {
				open.Changes = append(open.Changes, change)
			}
		}
	}
	return transactions, nil
}

// normalizeIdentity replaces NOTHING by DEFAULT. For a table without a primary key, a relay cannot tell them apart.
func normalizeIdentity(data []byte, relation *pglogrepl.RelationMessage) {
	if relation.ReplicaIdentity == 'n' {
		data[len("R....")+len(relation.Namespace)+1+len(relation.RelationName)+1] = 'd'
	}
}

func listRelationOIDs(parsed pglogrepl.Message) []uint32 {
	switch parsed := parsed.(type) {
	case *pglogrepl.InsertMessage:
		return []uint32{parsed.RelationID}
	case *pglogrepl.UpdateMessage:
		return []uint32{parsed.RelationID}
	case *pglogrepl.DeleteMessage:
		return []uint32{parsed.RelationID}
	case *pglogrepl.TruncateMessage:
		return parsed.RelationIDs
	default:
		return nil
	}
}

// StreamComparison compares a relay's stream with that of a real slot, message by message. It allows only for the
// differences that docs/consumers.md lists.
type StreamComparison struct {
	// IsSameValue decides on two different encodings of a value of a type.
	IsSameValue func(typeOID pg.OID, expected, actual *pglogrepl.TupleDataColumn) bool
	// IsSliceChanged reports whether a publication or a partition tree has changed between two LSNs, inclusive. pgoutput filters
	// each row by the state at its LSN, and a relay by the state at the commit.
	IsSliceChanged func(startLSN, endLSN pg.LSN) bool

	// IsVerdict reports whether the record that ends at endLSN is a COMMIT PREPARED.
	IsVerdict func(endLSN pg.LSN) bool
	// OmitsOrigins tells that both streams have origin = none. pgoutput then selects a verdict by its own origin, and a relay by that of its PREPARE.
	OmitsOrigins bool

	// StartLSNs has the first LSN of each transaction. Compare adds those of its expected stream, so the comparison of a
	// complete stream should precede that of a slice.
	StartLSNs map[pg.XID]pg.LSN

	// EqualMessageCount counts the equal messages, and ExemptCount the transactions that differ because of IsSliceChanged.
	EqualMessageCount, ExemptCount int

	verdicts map[pg.LSN]Message // by the end of the PREPARE
}

// Compare returns an error with the first differences.
func (c *StreamComparison) Compare(expected, actual []StreamTransaction) error {
	c.verdicts = findVerdicts(expected)
	maps.Copy(c.verdicts, findVerdicts(actual))
	isSent := map[string]bool{} // by the GID of the last PREPARE
	// pgoutput omits some or all messages of a prepared transaction that has written nothing to WAL.
	isRowless := map[string]bool{}
	var differences []error
	for len(expected)+len(actual) > 0 && len(differences) < maxDifferenceCount {
		var native, served StreamTransaction
		if len(actual) == 0 || len(expected) > 0 && expected[0].Outcome.WALStart <= actual[0].Outcome.WALStart {
			native, expected = expected[0], expected[1:]
		}
		if len(actual) > 0 && (native.Outcome.Data == nil || native.Outcome.WALStart == actual[0].Outcome.WALStart) {
			served, actual = actual[0], actual[1:]
		}
		var err error
		switch isServed := served.Outcome.Data != nil; {
		case isServed && served.getKind() == 'M' || native.Outcome.Data != nil && native.getKind() == 'M':
			if c.EqualMessageCount++; !bytes.Equal(native.Outcome.Data, served.Outcome.Data) {
				err = fmt.Errorf("nontransactional message: expected %.300q, actual %.300q", native.Outcome.Data, served.Outcome.Data)
			}
		case served.Begin.Data != nil && served.getKind() == 'P' && len(served.Changes) == 0 && native.Begin.Data == nil:
			isRowless[served.getGID()] = true
		case isServed && served.Begin.Data == nil && isRowless[served.getGID()]:
			delete(isRowless, served.getGID())
		case c.OmitsOrigins && native.Begin.Data == nil && served.Begin.Data == nil:
			err = c.compareSelectedVerdict(&native, &served, isSent)
		case native.Outcome.Data == nil && len(served.Changes) > 0:
			err = c.exemptDifference(&served, fmt.Errorf("unexpected %s: %s", &served, served.Changes[0]))
		case native.Outcome.Data == nil:
			err = fmt.Errorf("unexpected %s", &served)
		case native.Begin.Data == nil && isServed != isSent[native.getGID()]:
			err = fmt.Errorf("%s: its PREPARE was served = %t, but the verdict = %t", &native, !isServed, isServed)
		default:
			isSent[native.getGID()] = isServed
			err = c.compareTransaction(&native, &served)
		}
		if err != nil {
			differences = append(differences, err)
		}
	}
	return errors.Join(differences...)
}

// compareSelectedVerdict takes a zero value for a verdict that one of the streams has omitted.
func (c *StreamComparison) compareSelectedVerdict(native, served *StreamTransaction, isSent map[string]bool) error {
	present, isServed := native, served.Outcome.Data != nil
	if isServed {
		present = served
	}
	defer delete(isSent, present.getGID())
	switch {
	case isServed != isSent[present.getGID()]:
		return fmt.Errorf("%s: its PREPARE was served = %t, but the verdict = %t", present, !isServed, isServed)
	case isServed && native.Outcome.Data != nil:
		return c.compareTransaction(native, served)
	default:
		return nil
	}
}

func findVerdicts(transactions []StreamTransaction) map[pg.LSN]Message {
	verdicts, prepareLSNs := map[pg.LSN]Message{}, map[string]pg.LSN{}
	for _, transaction := range transactions {
		if transaction.getKind() == 'P' {
			prepareLSNs[transaction.getGID()] = transaction.Outcome.WALStart
		} else if transaction.getKind() == 'K' || transaction.getKind() == 'r' {
			verdicts[prepareLSNs[transaction.getGID()]] = transaction.Outcome
		}
	}
	return verdicts
}

func (c *StreamComparison) isRolledBack(transaction *StreamTransaction) bool {
	verdict, hasVerdict := c.verdicts[transaction.Outcome.WALStart]
	return hasVerdict && verdict.Data[0] == 'r'
}

// exemptDifference accepts any difference in the rows of a transaction during which the slice has changed. The changes of a
// prepared transaction appear at its commit, and those of one that is rolled back are unknown.
func (c *StreamComparison) exemptDifference(transaction *StreamTransaction, difference error) error {
	if difference == nil {
		return nil
	}
	endLSN := max(transaction.Outcome.WALStart, c.verdicts[transaction.Outcome.WALStart].WALStart)
	if c.isRolledBack(transaction) {
		endLSN = ^pg.LSN(0)
	}
	if !c.IsSliceChanged(cmp.Or(c.StartLSNs[transaction.getXID()], transaction.Outcome.WALStart), endLSN) {
		return difference
	}
	c.ExemptCount++
	return nil
}

// compareTransaction takes a zero served for a transaction that the relay has omitted. pgoutput may send only a prefix of a transaction that is rolled back.
func (c *StreamComparison) compareTransaction(native, served *StreamTransaction) error {
	if native.getFirstLSN() != 0 {
		c.StartLSNs[native.getXID()] = min(native.getFirstLSN(), cmp.Or(c.StartLSNs[native.getXID()], native.getFirstLSN()))
	}
	if served.Outcome.Data != nil {
		if !bytes.Equal(native.Begin.Data, served.Begin.Data) || !bytes.Equal(native.Outcome.Data, served.Outcome.Data) {
			return fmt.Errorf("%s: expected %q and %q, actual %q and %q", native, native.Begin.Data, native.Outcome.Data, served.Begin.Data, served.Outcome.Data)
		}
		if err := served.compareBeginning(native, c.IsVerdict(native.Outcome.WALStart)); err != nil {
			return err
		}
		c.EqualMessageCount++
	}
	return c.exemptDifference(native, c.compareChanges(native, served, c.isRolledBack(native)))
}

// compareBeginning compares the Origin messages and the first LSNs. A relay's Begin Prepare has that of the first heap record or logical message.
func (t *StreamTransaction) compareBeginning(native *StreamTransaction, isVerdict bool) error {
	// For a COMMIT PREPARED, pgoutput looks up the origin's name as of the PREPARE, when its ID may have had none, or another.
	const originNameOffset = 9
	isSameOrigin := bytes.Equal(native.Origin.Data, t.Origin.Data) ||
		isVerdict && t.Origin.Data != nil && (native.Origin.Data == nil || bytes.HasPrefix(t.Origin.Data, native.Origin.Data[:originNameOffset]))
	if !isSameOrigin || (native.Begin.WALStart == 0) != (t.Begin.WALStart == 0) {
		return fmt.Errorf("%s: expected Begin at %s and Origin %q, actual %s and %q", native, native.Begin.WALStart, native.Origin.Data, t.Begin.WALStart, t.Origin.Data)
	}
	minLSN, maxLSN := native.getFirstLSN(), t.Outcome.WALStart
	if len(t.Changes) > 0 {
		maxLSN = t.Changes[0].WALStart
	}
	if t.getKind() == 'C' && len(t.Changes) > 0 && len(native.Changes) > 0 && native.Changes[0].WALStart == minLSN {
		minLSN = maxLSN // compareChanges decides whether the first changes may differ
	}
	if t.getFirstLSN() < minLSN || t.getFirstLSN() > maxLSN {
		return fmt.Errorf("%s: expected a first LSN from %s to %s, actual %s", native, minLSN, maxLSN, t.getFirstLSN())
	}
	return nil
}

func (c *StreamComparison) compareChanges(native, served *StreamTransaction, allowsPrefix bool) error {
	for index, expected := range native.Changes {
		if index == len(served.Changes) {
			return fmt.Errorf("%s: missing %s", native, expected)
		}
		actual := served.Changes[index]
		if !slices.EqualFunc(expected.Descriptions, actual.Descriptions, bytes.Equal) {
			return fmt.Errorf("%s: the tables of change %d differ:\nexpected %q\nactual   %q", native, index, expected.Descriptions, actual.Descriptions)
		}
		if expected.WALStart != actual.WALStart {
			return fmt.Errorf("%s: change %d: expected LSN %s, actual %s\nexpected %s\nactual   %s", native, index, expected.WALStart, actual.WALStart, expected, actual)
		}
		if err := c.comparePayloads(expected, actual); err != nil {
			return fmt.Errorf("%s: change %d: %w\nexpected %s\nactual   %s", native, index, err, expected, actual)
		}
		c.EqualMessageCount++
	}
	if len(served.Changes) > len(native.Changes) && !allowsPrefix {
		return fmt.Errorf("%s: unexpected %s", native, served.Changes[len(native.Changes)])
	}
	return nil
}

func (c StreamChange) String() string {
	if len(c.Relations) == 0 {
		return fmt.Sprintf("%.300q", c.Data)
	}
	return fmt.Sprintf("%s.%s %.300q", c.Relations[0].Namespace, c.Relations[0].RelationName, c.Data)
}

func (c *StreamComparison) comparePayloads(expected, actual StreamChange) error {
	if bytes.Equal(expected.Data, actual.Data) {
		return nil
	}
	expectedMarkers, expectedValues := splitRow(expected.Data)
	actualMarkers, actualValues := splitRow(actual.Data)
	if expectedMarkers != actualMarkers || len(expectedValues) != len(actualValues) || len(expectedValues) == 0 {
		return fmt.Errorf("expected the tuples %q, actual %q", expectedMarkers, actualMarkers)
	}
	columns := expected.Relations[0].Columns
	for index, expectedValue := range expectedValues {
		actualValue, column := actualValues[index], columns[index%len(columns)]
		isCompleted := expected.Data[0] == 'I' && expectedValue.DataType == 'u' && actualValue.DataType != 'n'
		isEqual := expectedValue.DataType == actualValue.DataType &&
			(bytes.Equal(expectedValue.Data, actualValue.Data) || c.IsSameValue(pg.OID(column.DataType), expectedValue, actualValue))
		if !isCompleted && !isEqual {
			return fmt.Errorf("column %s of type %d: expected %c %.300q, actual %c %.300q", column.Name, column.DataType,
				expectedValue.DataType, expectedValue.Data, actualValue.DataType, actualValue.Data)
		}
	}
	return nil
}

// splitRow returns the kind and the marker of the old tuple, and the values of all tuples.
func splitRow(data []byte) (markers string, values []*pglogrepl.TupleDataColumn) {
	parsed, _ := pglogrepl.Parse(data) // GroupMessages has reported the error
	switch row := parsed.(type) {
	case *pglogrepl.InsertMessage:
		return "I", row.Tuple.Columns
	case *pglogrepl.DeleteMessage:
		return "D" + string(row.OldTupleType), row.OldTuple.Columns
	case *pglogrepl.UpdateMessage:
		if row.OldTuple != nil {
			values = row.OldTuple.Columns
		}
		return "U" + string(row.OldTupleType), slices.Concat(values, row.NewTuple.Columns)
	default:
		return string(data[:1]), nil
	}
}
