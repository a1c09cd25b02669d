package charset

import (
	"strings"
	"testing"
)

func TestConvertChunksSplitsBetweenCharacters(t *testing.T) {
	// In EUC_JP, é shrinks and 語 grows.
	for _, test := range []struct{ encodingName, first, second string }{
		{"WIN1252", "a€é", "b"}, {"EUC_JP", "a語ｱ", "é"}, {"EUC_JP", "é", "ab語"}, {"EUC_KR", "a한", "b"}, {"EUC_CN", "a语", "语"},
	} {
		expected := strings.Repeat(test.first, chunkSize) + strings.Repeat(test.second, 3*chunkSize)
		encoded, err := FromUTF8(test.encodingName, expected)
		if err != nil {
			t.Fatal(err)
		}
		var actual []byte
		if err := ConvertChunks(test.encodingName, encoded, func(converted []byte) { actual = append(actual, converted...) }); err != nil || string(actual) != expected {
			t.Errorf("%+v: expected %d bytes, actual %d other bytes and error %v", test, len(expected), len(actual), err)
		}
	}
}
