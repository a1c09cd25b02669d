package copysource

import (
	"errors"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func FuzzRowWriter(f *testing.F) {
	f.Add([]byte("\x00\x01\x00\x00\x00\x02ab\x00\x01\xff\xff\xff\xff" + pg.CopyTrailer))
	f.Fuzz(func(t *testing.T, data []byte) {
		writer := newRowWriter(itemTable, itemState.Database.MajorVersion, func(message []byte) error {
			row, err := entry.ParseRow(message)
			if err = errors.Join(err, row.New.Split(make([]entry.Value, 1))); err != nil {
				t.Errorf("converted row %q: %v", message, err)
			}
			return nil
		})
		_, _ = writer.Write(append([]byte(pg.CopyHeader), data...)) // any input may be refused
	})
}
