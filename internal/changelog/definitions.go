package changelog

import (
	"slices"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// definitions holds what the messages after some point of the log refer to. It is immutable.
type definitions struct {
	state  *schema.State
	tables []byte // the distinct Table messages since the last Schema message
}

// encodeSegmentStart returns the first block of a segment.
func (d definitions) encodeSegmentStart(start segment) []byte {
	messages := append(entry.AppendSchema(nil, d.state.ToChange()), d.tables...)
	block := encodeBlock(messages, flagSegmentStart|flagDefinitions, start.lsn)
	setBlockOffset(block, start.offset)
	return block
}

// definitionTracker follows the definitions through a sequence of messages. It only appends to
// tables, so copies of its definitions stay valid.
type definitionTracker struct {
	definitions
	knownTables map[string]struct{} // the messages in tables; built at the first Table message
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
		if t.knownTables == nil {
			t.knownTables = map[string]struct{}{}
			if err := entry.ForEachMessage(t.tables, t.markKnown); err != nil {
				return err
			}
		}
		if _, isKnown := t.knownTables[string(message)]; !isKnown {
			t.tables = append(t.tables, message...)
			return t.markKnown(message)
		}
	default:
	}
	return nil
}

func (t *definitionTracker) markKnown(message entry.Message) error {
	t.knownTables[string(message)] = struct{}{}
	return nil
}
