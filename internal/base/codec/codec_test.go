package codec

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"

	"pgfanout/internal/base/pg"
)

type sample struct {
	number   int16
	flag     bool
	names    []string
	position pg.Position
}

func appendSample(s sample) []byte {
	encoded := AppendList(AppendBool(AppendInteger(nil, s.number), s.flag), s.names, AppendBytes)
	return AppendAnchor(AppendPosition(encoded, s.position), s.position.Anchor)
}

func parseSample(encoded []byte) (sample, error) {
	r := NewReader(encoded)
	s := sample{number: ReadInteger[int16](r), flag: r.ReadBool(), names: ReadList(r, (*Reader).ReadString), position: r.ReadPosition()}
	s.position.Anchor = r.ReadAnchor()
	return s, r.Finish()
}

func TestOnlyTheCompleteEncodingIsAccepted(t *testing.T) {
	expected := sample{number: math.MinInt16, flag: true, names: []string{"", "\xff\x00"}, position: pg.Position{
		SystemID: math.MaxUint64, Timeline: 2, LSN: 1 << 40, Anchor: pg.Anchor{Timeline: 1, LSN: 7, XID: math.MaxUint32, Time: -1},
	}}
	encoded := appendSample(expected)
	if actual, err := parseSample(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
	}
	for length := range encoded {
		if _, err := parseSample(encoded[:length]); !errors.Is(err, ErrMalformed) {
			t.Errorf("prefix of %d bytes: error %v", length, err)
		}
	}
	if _, err := parseSample(append(encoded, 0)); !errors.Is(err, ErrMalformed) {
		t.Errorf("trailing byte: error %v", err)
	}
}

func TestImpossibleValuesAreMalformed(t *testing.T) {
	for name, read := range map[string]func(*Reader){
		"integer above its type": func(r *Reader) { ReadInteger[uint32](r) },
		"length above the input": func(r *Reader) { r.ReadBytes() },
		"count above the input":  func(r *Reader) { ReadList(r, (*Reader).ReadBool) },
	} {
		r := NewReader(AppendInteger(nil, uint64(1)<<32))
		read(r)
		if err := r.Finish(); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

func TestChecksumDetectsEveryFlippedBit(t *testing.T) {
	encoded := AppendChecksum([]byte("-123456789"), 1)[1:]
	if expected := "123456789\x83\x92\x06\xe3"; string(encoded) != expected { // the check value of CRC-32C
		t.Fatalf("expected %x, actual %x", expected, encoded)
	}
	if data, err := CutChecksum(encoded); err != nil || string(data) != "123456789" {
		t.Fatalf("data %q, error %v", data, err)
	}
	for bit := range 8 * len(encoded) {
		corrupted := bytes.Clone(encoded)
		corrupted[bit/8] ^= 1 << (bit % 8)
		if _, err := CutChecksum(corrupted); err == nil {
			t.Errorf("bit %d is not covered", bit)
		}
	}
	if _, err := CutChecksum(encoded[:3]); err == nil {
		t.Error("3 bytes were accepted")
	}
}
