package decode

import (
	"bytes"
	"errors"
	"testing"

	"pgfanout/internal/base/vfs/vfstest"
)

// convertToLarge reads a transaction's block while it visits the messages of its previous buffer in place.
func TestNestedReadKeepsPiece(t *testing.T) {
	t.Parallel()
	filesystem := vfstest.NewMemory()
	requireNoError(t, filesystem.MkdirAll(testDirectory))
	pool := newBufferPool(&directory{filesystem: filesystem, path: testDirectory}, DefaultBufferSize)
	var outer, inner buffer
	requireNoError(t, errors.Join(pool.write(&outer, []byte("outer")), pool.spillBuffer(&outer), pool.write(&inner, []byte("inner")), pool.spillBuffer(&inner)))
	for range 2 { // the first read allocates the scratch space
		requireNoError(t, pool.read(&outer, 0, outer.getSize(), func(piece []byte) error {
			err := pool.read(&inner, 0, inner.getSize(), func([]byte) error { return nil })
			if !bytes.Equal(piece, []byte("outer")) {
				t.Errorf("expected %q, actual %q", "outer", piece)
			}
			return err
		}))
	}
}
