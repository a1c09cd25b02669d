package datum_test

import (
	"errors"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

func newBaseType(oid pg.OID, length int16, alignment uint8) *schema.Type {
	return &schema.Type{OID: oid, Kind: schema.KindBase, Storage: schema.Storage{Length: length, Alignment: alignment}}
}

// orderTypes are the columns of the freight workload's table orders.
var orderTypes = []*schema.Type{
	newBaseType(datum.Int2OID, 2, 2), newBaseType(datum.Int8OID, 8, 8), newBaseType(datum.Int8OID, 8, 8),
	{OID: 20000, Kind: schema.KindEnum, Storage: schema.Storage{Length: 4, Alignment: 4},
		Labels: []schema.EnumLabel{{OID: 20002, Name: "created"}, {OID: 20004, Name: "picked"}}},
	newBaseType(datum.NumericOID, -1, 4), newBaseType(datum.NumericOID, -1, 4), newBaseType(datum.Int4OID, 4, 4),
	newBaseType(datum.TextOID, -1, 4), newBaseType(datum.TimestamptzOID, 8, 8),
}

// orderTuple is a logged tuple of orderTypes.
var orderTuple = []byte("\x09\x00\x02\x00\x18\x00" + "\x07\x00\x00\x00\x00\x00\x00\x00" + "\x87\xd6\x12\x00\x00\x00\x00\x00" +
	"\xe1\x10\x00\x00\x00\x00\x00\x00" + "\x24\x4e\x00\x00" + "\x0f\x00\x81\x6d\x01\x2c\x1a" + "\x07\x00\x81\x00\x00" + "\x02\x00\x00\x00" +
	"\x43fcea920f7412b5da7be0cf42b8c93759" + "\x00\x00\x00" + "\x01\x40\xf5\xe6\x05\xce\x02\x00")

func newOrderConverters(t testing.TB) (converters []datum.Converter) {
	for _, columnType := range orderTypes {
		convert, err := datum.NewConverter(columnType, nil)
		if err != nil {
			t.Fatal(err)
		}
		converters = append(converters, convert)
	}
	return converters
}

// convertOrder appends the values of tuple in send format, and records in ends where each ends.
func convertOrder(dst, tuple []byte, converters []datum.Converter, ends []int) ([]byte, error) {
	var reader datum.TupleReader
	if err := reader.ResetLogged(tuple); err != nil {
		return nil, err
	}
	for index, columnType := range orderTypes {
		data, _, err := reader.Next(columnType.Storage)
		if err != nil {
			return nil, err
		}
		if dst, err = converters[index](dst, data, datum.MaxBufferSize); err != nil {
			return nil, err
		}
		ends[index] = len(dst)
	}
	return dst, nil
}

func appendOrderText(t testing.TB, dst, sent []byte, ends []int) []byte {
	start := 0
	for index, end := range ends {
		text, err := datum.AppendText(dst, orderTypes[index], sent[start:end])
		if err != nil {
			t.Fatal(err)
		}
		dst = append(text, '|')
		start = end
	}
	return dst
}

func TestTupleAndItsTruncations(t *testing.T) {
	converters := newOrderConverters(t)
	ends := make([]int, len(orderTypes))
	sent, err := convertOrder(nil, orderTuple, converters, ends)
	if err != nil {
		t.Fatal(err)
	}
	const expected = "7|1234567|4321|picked|365.67|0.00|2|fcea920f7412b5da7be0cf42b8c93759|"
	if actual := appendOrderText(t, nil, sent, ends[:8]); string(actual) != expected {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
	for size := range orderTuple {
		if _, err := convertOrder(nil, slices.Clip(orderTuple[:size]), converters, ends); !errors.Is(err, datum.ErrMalformed) {
			t.Errorf("tuple truncated to %d bytes: expected ErrMalformed, actual %v", size, err)
		}
	}
	if _, err := converters[3](nil, []byte{0x23, 0x4e, 0, 0}, datum.MaxBufferSize); !errors.Is(err, datum.ErrMalformed) {
		t.Errorf("unknown enum label: expected ErrMalformed, actual %v", err)
	}
}

func TestNullAbsentAndCStringAttributes(t *testing.T) {
	var reader datum.TupleReader
	if err := reader.ResetLogged([]byte("\x03\x00\x01\x00\x18\x05ab\x00c\x00")); err != nil {
		t.Fatal(err)
	}
	for index, expected := range []struct {
		data string
		form datum.Form
	}{{"ab", datum.FormPlain}, {"", datum.FormNull}, {"c", datum.FormPlain}, {"", datum.FormAbsent}} {
		data, form, err := reader.Next(schema.Storage{Length: -2, Alignment: 1})
		if err != nil || string(data) != expected.data || form != expected.form {
			t.Errorf("attribute %d: expected %v, actual %q in form %d, error %v", index, expected, data, form, err)
		}
	}
}

func TestDecompress(t *testing.T) {
	for data, expected := range map[string]string{ // "" expects an error
		"\x09\x00\x00\x00\x02a\x05\x01":      "aaaaaaaaa",
		"\x16\x00\x00\x00\x04ab\x0f\x02\x02": "ababababababababababab",
		"\x05\x00\x00\x40\x50hello":          "hello",
		"\x09\x00\x00\x00\x02a\x05\x02":      "", // the distance exceeds the output
		"\x0a\x00\x00\x00\x02a\x05\x01":      "", // the output is too short
		"\x01\x00\x00\x00\x00ab":             "", // input remains
		"\x06\x00\x00\x40\x50hello":          "",
		"\x05\x00\x00\x80\x50hello":          "", // an unknown method
		"\xff\xff\xff\x3f\x00a":              "", // an impossible ratio
	} {
		actual, err := datum.Decompress([]byte("0"), []byte(data))
		if expected == "" && !errors.Is(err, datum.ErrMalformed) || expected != "" && (err != nil || string(actual) != "0"+expected) {
			t.Errorf("%q: expected %q, actual %q, error %v", data, expected, actual, err)
		}
	}
}

func BenchmarkOrder(b *testing.B) {
	converters := newOrderConverters(b)
	ends := make([]int, len(orderTypes))
	for _, mode := range []string{"converters", "text"} {
		b.Run(mode, func(b *testing.B) {
			b.ReportAllocs()
			var sent, text []byte
			for b.Loop() {
				var err error
				if sent, err = convertOrder(sent[:0], orderTuple, converters, ends); err != nil {
					b.Fatal(err)
				}
				if mode == "text" {
					text = appendOrderText(b, text[:0], sent, ends)
				}
			}
			b.ReportMetric(float64(max(len(sent), len(text)-len(ends))), "bytes/row")
		})
	}
}
