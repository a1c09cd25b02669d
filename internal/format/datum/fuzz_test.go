package datum_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/values"
)

func checkErrorClass(t *testing.T, err error) {
	t.Helper()
	if err != nil && !errors.Is(err, datum.ErrMalformed) {
		t.Fatalf("expected nil or ErrMalformed, actual %v", err)
	}
}

// FuzzValue reads its input both as an on-disk payload and as send format. A server supplies the
// types and the seeds.
func FuzzValue(f *testing.F) {
	const maxSeedSize = 400
	o := startOracle(f, pgserver.Options{})
	pgserver.MustExec(f, o.conn, values.Setup)
	var types []*schema.Type
	for _, generator := range values.ListTypes(slices.Max(pgserver.Versions)) {
		if strings.HasSuffix(generator.SQL, "[]") && !slices.Contains([]string{"text[]", "box[]", "parcel[]"}, generator.SQL) {
			continue
		}
		valueType := o.loadTypeByName(f, generator.SQL)
		o.createSample(f, generator.SQL, quoteValues(generator, uint64(len(types)), 5)...)
		for _, row := range o.readSample(f) {
			if payload := o.readPayload(f, row[0], valueType.Storage); len(payload) <= maxSeedSize {
				f.Add(uint8(len(types)), payload)
				f.Add(uint8(len(types)), row[1])
			}
		}
		types = append(types, valueType)
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		valueType := types[int(typeIndex)%len(types)]
		convert, err := datum.NewConverter(valueType, nil)
		if err != nil {
			t.Fatal(err)
		}
		original := bytes.Clone(data)
		data = slices.Clip(data)
		sent, err := convert(nil, data, datum.MaxBufferSize)
		checkErrorClass(t, err)
		for _, input := range [][]byte{sent, data} {
			_, err = datum.AppendText(nil, valueType, input)
			checkErrorClass(t, err)
		}
		_, err = datum.SplitArray(data)
		checkErrorClass(t, err)
		if !bytes.Equal(data, original) {
			t.Fatalf("input %x was changed to %x", original, data)
		}
	})
}

// FuzzTuple walks a logged tuple, with one byte of layouts for each attribute, and expands its values.
func FuzzTuple(f *testing.F) {
	storages := []schema.Storage{{Length: -1, Alignment: 4}, {Length: -1, Alignment: 8}, {Length: -2, Alignment: 1},
		{Length: 1, Alignment: 1}, {Length: 2, Alignment: 2}, {Length: 8, Alignment: 8}, {Length: 0, Alignment: 0}, {Length: -3, Alignment: 3}}
	const header = "\x01\x00\x00\x00\x18\x00"
	f.Add(orderTuple, []byte{4, 5, 5, 4, 0, 0})
	f.Add([]byte(header+"\x32\x00\x00\x00\x09\x00\x00\x00\x02a\x05\x01"), []byte{0})
	f.Add([]byte(header+"\x3a\x00\x00\x00\x05\x00\x00\x40\x50hello"), []byte{0})
	f.Add([]byte(header+"\x01\x12\x10\x00\x00\x00\x08\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x00"), []byte{0})
	f.Fuzz(func(t *testing.T, tuple, layouts []byte) {
		var reader datum.TupleReader
		err := reader.ResetLogged(slices.Clip(tuple))
		for index := 0; index < len(layouts) && err == nil; index++ {
			var data []byte
			var form datum.Form
			data, form, err = reader.Next(storages[int(layouts[index])%len(storages)])
			switch form {
			case datum.FormExternal:
				_, err = datum.ParseToastPointer(data)
			case datum.FormCompressed:
				var payload []byte
				if payload, err = datum.Decompress(nil, data); len(payload) > 255*len(data) {
					t.Fatalf("%d bytes expanded to %d", len(data), len(payload))
				}
			default:
			}
		}
		checkErrorClass(t, err)
	})
}
