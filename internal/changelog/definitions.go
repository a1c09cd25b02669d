package changelog

import (
	"slices"
	"unique"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// tableMessage is a Table message, of which all readers share one copy.
type tableMessage = unique.Handle[string]

// definitions holds what the messages after some point of the log refer to. It is immutable.
type definitions struct {
	state  *schema.State
	tables []tableMessage // the distinct Table messages since the last Schema message
}

// encodeSegmentStart returns the first block of a segment.
func (d definitions) encodeSegmentStart(start segment) []byte {
	messages := entry.AppendSchema(nil, d.state.ToChange())
	for _, table := range d.tables {
		messages = append(messages, table.Value()...)
	}
	block := encodeBlock(messages, flagSegmentStart|flagDefinitions, start.lsn)
	setBlockOffset(block, start.offset)
	return block
}

// definitionTracker follows the definitions through a sequence of messages. It only appends to
// tables, so copies of its definitions stay valid.
type definitionTracker struct {
	definitions
	knownTables map[tableMessage]bool // the messages in tables; built at the first Table message
}

func newDefinitionTracker(start definitions) definitionTracker {
	start.tables = slices.Clip(start.tables)
	return definitionTracker{definitions: start}
}

// observeMessage applies a Schema or Table message, and ignores any other.
func (t *definitionTracker) observeMessage(message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageSchema:
		state, err := entry.ApplySchema(t.state, message)
		if err != nil {
			return err
		}
		*t = definitionTracker{definitions: definitions{state: state}}
	case entry.MessageTable:
		t.addTable(unique.Make(string(message)))
	default:
	}
	return nil
}

func (t *definitionTracker) addTable(table tableMessage) {
	if t.knownTables == nil {
		t.knownTables = map[tableMessage]bool{}
		for _, known := range t.tables {
			t.knownTables[known] = true
		}
	}
	if !t.knownTables[table] {
		t.knownTables[table] = true
		t.tables = append(t.tables, table)
	}
}
