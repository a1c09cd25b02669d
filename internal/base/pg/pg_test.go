package pg

import (
	"math"
	"testing"
	"time"
)

func TestLSNText(t *testing.T) {
	for text, expected := range map[string]LSN{"0/0": 0, "16/B374D848": 0x16B374D848, "1/A": 1<<32 + 10, "FFFFFFFF/FFFFFFFF": math.MaxUint64} {
		if actual, err := ParseLSN(text); err != nil || actual != expected || actual.String() != text {
			t.Errorf("%s: actual %s, error %v", text, actual, err)
		}
	}
	for _, text := range []string{"", "16", "/1", "1/", "1/2/3", "-1/0", "0/100000000", "G/0"} {
		if lsn, err := ParseLSN(text); err == nil {
			t.Errorf("%q was parsed as %s", text, lsn)
		}
	}
}

func TestSnapshotAcrossWraparound(t *testing.T) {
	snapshot, err := ParseSnapshot("4294967290:4294967306:4294967290,4294967301")
	if err != nil {
		t.Fatal(err)
	}
	for xid, expected := range map[XID]bool{4294967289: true, 4294967290: false, 4294967295: true, 4: true, 5: false, 9: true, 10: false, 11: false} {
		if actual := snapshot.HasEnded(xid); actual != expected {
			t.Errorf("HasEnded(%d): expected %t, actual %t", xid, expected, actual)
		}
	}
	for _, text := range []string{"", "5", "5:x:"} {
		if _, err := ParseSnapshot(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestTimestampEpoch(t *testing.T) {
	expected := time.Date(1999, 12, 31, 23, 59, 59, 0, time.UTC)
	if actual := NewTimestamp(expected); actual != -1_000_000 || !actual.ToTime().Equal(expected) {
		t.Errorf("%s became %d, which is %s", expected, actual, actual.ToTime())
	}
}

func TestQuoting(t *testing.T) {
	for actual, expected := range map[string]string{
		QuoteIdentifier("a.b", `c"; --`): `"a.b"."c""; --"`,
		QuoteIdentifier("\xe9"):          "\"\xe9\"",
		QuoteLiteral(`\'; --`):           `E'\\''; --'`,
	} {
		if actual != expected {
			t.Errorf("expected %s, actual %s", expected, actual)
		}
	}
}
