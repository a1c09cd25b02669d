package publisher

import (
	"bufio"
	"encoding/binary"
	"io"

	"pgfanout/internal/base/largerow"
)

// LargeRowWriter is a writer for CopyRows that decides when a large row enters memory.
type LargeRowWriter interface {
	// WriteLargeRow replaces Write from largerow.MinSize on. It must consume the size bytes of row, or fail.
	WriteLargeRow(row io.Reader, size int) error
}

// largeRowDiverterKey is the key of a connection's largeRowDiverter in pgconn.PgConn.CustomData.
const largeRowDiverterKey = "pgfanout.largeRowDiverter"

// largeRowDiverter is the input of a connection's driver, which would allocate each message as soon as it arrives. A read ends
// with its message, so the driver has passed on all earlier rows when a large one is diverted.
type largeRowDiverter struct {
	source        *bufio.Reader
	remainingSize int            // of the current message
	writer        LargeRowWriter // nil outside CopyRows
}

func (d *largeRowDiverter) Read(dst []byte) (int, error) {
	const headerSize, copyDataKind = 5, 'd'
	for d.remainingSize == 0 {
		header, err := d.source.Peek(headerSize)
		if err != nil {
			return 0, err
		}
		size := 1 + int(binary.BigEndian.Uint32(header[1:]))
		if header[0] != copyDataKind || size < largerow.MinSize || d.writer == nil {
			d.remainingSize = size
			break
		}
		_, _ = d.source.Discard(headerSize) // Peek has buffered it
		if err = d.writer.WriteLargeRow(io.LimitReader(d.source, int64(size-headerSize)), size-headerSize); err != nil {
			return 0, err
		}
	}
	size, err := d.source.Read(dst[:min(len(dst), d.remainingSize)])
	d.remainingSize -= size
	return size, err
}
