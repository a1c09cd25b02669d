package nodetree

import (
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// ConvertConstant returns the value of a Const node of type t in send format.
func ConvertConstant(node *Node, t *schema.Type) ([]byte, error) {
	data := node.Fields["constvalue"].Datum
	convert, err := datum.NewConverter(t, nil)
	if err != nil {
		return nil, err
	}
	if t.Storage.Length > 0 { // a type that is passed by value is padded to 8 bytes
		return convert(nil, data[:min(len(data), int(t.Storage.Length))], datum.MaxBufferSize)
	}
	data, form, _, err := datum.ParseVarlena(data)
	if err != nil {
		return nil, err
	}
	if data, err = datum.ExpandInline(data, form); err != nil {
		return nil, err
	}
	return convert(nil, data, datum.MaxBufferSize)
}
