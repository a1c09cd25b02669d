package charset

import (
	"strings"
	"testing"
)

func TestAppendUTF8ConvertsLargeTextInPlace(t *testing.T) {
	// In EUC_JP, é shrinks and 語 grows.
	for _, test := range []struct{ encodingName, first, second string }{
		{"WIN1252", "a€é", "b"}, {"EUC_JP", "a語ｱ", "é"}, {"EUC_JP", "é", "ab語"}, {"EUC_KR", "a한", "b"}, {"EUC_CN", "a语", "语"},
	} {
		expected := strings.Repeat(test.first, chunkSize) + strings.Repeat(test.second, 3*chunkSize)
		encoded, err := FromUTF8(test.encodingName, expected)
		if err != nil {
			t.Fatal(err)
		}
		for _, capacity := range []int{0, 2 * len(expected)} {
			buffer := append(append(make([]byte, 0, capacity), '>'), encoded...)
			if actual, err := AppendUTF8(buffer[:1], test.encodingName, buffer[1:]); err != nil || string(actual) != ">"+expected {
				t.Errorf("%+v with capacity %d: expected %d bytes, actual %d other bytes and error %v", test, capacity, 1+len(expected), len(actual), err)
			}
		}
	}
}
