package oracle

import (
	"errors"
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// entryParser converts the messages of a change log, and checks the rules of their order.
type entryParser struct {
	majorVersion  int
	isPartitioned map[pg.OID]bool
	tables        map[schema.TableID]*schema.Table
	previousKind  entry.MessageKind
	tableRewrite  schema.TableRewrite // zero unless only inserts have followed it
	transactions  []Transaction
}

// ParseEntries converts whole entries of a change log that starts with the given state.
func ParseEntries(state *schema.State, messages []byte) ([]Transaction, error) {
	parser := entryParser{majorVersion: state.Database.MajorVersion, isPartitioned: map[pg.OID]bool{}, previousKind: entry.MessageEnd}
	parser.applyChange(state.ToChange())
	for len(messages) > 0 {
		message, rest, err := entry.CutMessage(messages)
		if err == nil {
			err = parser.parseMessage(message)
		}
		if err != nil {
			return nil, fmt.Errorf("parse entry %d: %w", len(parser.transactions), err)
		}
		parser.previousKind = message.GetKind()
		messages = rest
	}
	if parser.previousKind != entry.MessageEnd {
		return nil, errors.New("the last entry has no End message")
	}
	return parser.transactions, nil
}

func (p *entryParser) applyChange(change *schema.Change) {
	p.tables = map[schema.TableID]*schema.Table{}
	for _, relation := range change.Relations {
		p.isPartitioned[relation.Table.OID] = relation.IsPartitioned
	}
}

func (p *entryParser) parseMessage(message entry.Message) (err error) {
	kind := message.GetKind()
	if (kind == entry.MessageBegin) != (p.previousKind == entry.MessageEnd) || (kind == entry.MessageSchema && p.previousKind != entry.MessageBegin) {
		return fmt.Errorf("message %q follows message %q", kind, p.previousKind)
	}
	if kind == entry.MessageBegin {
		p.transactions = append(p.transactions, Transaction{})
	}
	if kind == entry.MessageOrigin {
		origin, err := entry.ParseOrigin(message)
		p.transactions[len(p.transactions)-1].Time = origin.Time
		return err
	} else if kind.IsAnnotation() { // StreamComparison checks them
		return nil
	}
	if kind != entry.MessageInsert {
		p.tableRewrite = schema.TableRewrite{}
	}
	transaction := &p.transactions[len(p.transactions)-1]
	switch kind {
	case entry.MessageBegin:
		return entry.ParseBegin(message, &transaction.Header)
	case entry.MessageEnd, entry.MessageOmitted, entry.MessageChangedTables, entry.MessageCopyRequired, entry.MessagePreparedSchema:
	case entry.MessageTableRewrite:
		p.tableRewrite, err = entry.ParseTableRewrite(message)
	case entry.MessageSchema:
		transaction.Schema, err = entry.ParseSchema(message)
		if err == nil {
			p.applyChange(transaction.Schema)
		}
	case entry.MessageTable:
		var table *schema.Table
		if table, err = entry.ParseTable(message); err == nil {
			p.tables[table.ID] = table
		}
	default:
		change := Change{Kind: kind}
		if err = p.parseChange(message, &change); kind != entry.MessageTruncate || change.Table != "" {
			transaction.Changes = append(transaction.Changes, change)
		}
	}
	return err
}

func (p *entryParser) parseChange(message entry.Message, change *Change) error {
	switch change.Kind {
	case entry.MessageFailure:
		failure, err := entry.ParseFailure(message)
		if err == nil {
			change.Text = failure.Error.Describe("NAME")
		}
		return err
	case entry.MessageTruncate:
		return p.parseTruncate(message, change)
	case entry.MessageAddedColumnValue:
		fill, err := entry.ParseAddedColumnValue(message)
		table := p.tables[fill.Table]
		if err != nil || table == nil || int(fill.ColumnIndex) >= len(table.Columns) {
			return errors.Join(err, errUndefinedTable)
		}
		change.Table = table.Name.String()
		change.New = []Value{convertValue(table.Columns[fill.ColumnIndex], fill.Value)}
		return nil
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		row, err := entry.ParseRow(message)
		table := p.tables[row.Table]
		if err != nil || table == nil {
			return errors.Join(err, errUndefinedTable)
		}
		change.Table = table.Name.String()
		if table.OID == p.tableRewrite.Table {
			change.tableRewriteFile = p.tableRewrite.FileNode
		}
		change.Old, err = p.convertTuple(table, row.Old)
		if err == nil {
			change.New, err = p.convertTuple(table, row.New)
		}
		return err
	}
	return fmt.Errorf("a change log has no message %q", change.Kind)
}

var errUndefinedTable = errors.New("the message refers to a table that no Table message defined")

func (p *entryParser) parseTruncate(message entry.Message, change *Change) error {
	truncate, err := entry.ParseTruncate(message)
	var names []string
	for _, id := range truncate.Tables {
		if table := p.tables[id]; table == nil {
			return errUndefinedTable
		} else if !p.isPartitioned[table.OID] {
			names = append(names, table.Name.String())
		}
	}
	change.Table = strings.Join(names, " ")
	if truncate.RestartIdentity {
		change.Text = restartIdentityText
	}
	return err
}

func (p *entryParser) convertTuple(table *schema.Table, tuple entry.Tuple) (values []Value, err error) {
	if len(tuple) == 0 {
		return nil, nil
	}
	encoded := make([]entry.Value, len(table.Columns))
	if err := tuple.Split(encoded); err != nil {
		return nil, err
	}
	for index, column := range table.Columns {
		if column.Generated == 0 || (column.Generated == 's' && p.majorVersion >= firstVersionWithGeneratedColumns) {
			values = append(values, convertValue(column, encoded[index]))
		}
	}
	return values, nil
}

func convertValue(column schema.Column, encoded entry.Value) Value {
	value := Value{Column: column.Name, Type: column.Type.OID, IsKey: column.IsKey, Form: FormBinary, Data: string(encoded.GetData())}
	switch {
	case encoded.IsNull():
		value.Form = FormNull
	case encoded.IsUnchanged():
		value.Form = FormUnchanged
	case value.Data == "" && datum.CheckSupported(column.Type) != nil:
		value.Form = FormUnsupported
	default:
		value.Data = trimXMLNewlines(column.Type, value.Data)
	}
	return value
}
