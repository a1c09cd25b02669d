package direct

import (
	"errors"
	"testing"

	"pgfanout/internal/apply/target"
)

func TestOnlyTheWrittenRowsAreOmitted(t *testing.T) {
	insert := target.Operation{Kind: target.Insert, New: []byte("ab")}
	update := target.Operation{Kind: target.Update, Old: []byte("a"), New: []byte("b")}
	for name, test := range map[string]struct {
		model      modelID
		operations []target.Operation
		expected   error
	}{
		"equal":       {modelID{}, []target.Operation{insert, update}, nil},
		"other order": {modelID{}, []target.Operation{update, insert}, errWrongSpeculation},
		"other key":   {modelID{}, []target.Operation{insert, {Kind: target.Update, New: []byte("ab")}}, errWrongSpeculation},
		"other value": {modelID{}, []target.Operation{{Kind: target.Insert, New: []byte("ac")}, update}, errWrongSpeculation},
		"other table": {modelID{fingerprint: 1}, []target.Operation{insert, update}, errWrongSpeculation},
	} {
		s := &speculation{}
		s.written.addOperation(modelID{}, &insert)
		s.written.addOperation(modelID{}, &update)
		s.omitted.hash.SetSeed(s.written.hash.Seed())
		if err := errors.Join(s.omitOperation(test.model, &test.operations[0]), s.omitOperation(test.model, &test.operations[1])); !errors.Is(err, test.expected) {
			t.Errorf("%s: expected error %v, actual %v", name, test.expected, err)
		}
	}
}
