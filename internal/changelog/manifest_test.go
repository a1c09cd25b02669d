package changelog

import (
	"path/filepath"
	"testing"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
)

// cachedManifestFS returns the contents of a page cache for the manifest, whose pages a failed fsync has marked as clean.
type cachedManifestFS struct {
	vfs.FS
	cache vfs.FS
}

func (f cachedManifestFS) Open(path string) (vfs.File, error) {
	if filepath.Base(path) == manifestName {
		return f.cache.Open(path)
	}
	return f.FS.Open(path)
}

func TestManifestIsWrittenAgainAfterFailedSync(t *testing.T) {
	cache := vfstest.NewMemory()
	l, _ := createFilledLog(t, cache)
	disk := cache.CloneAfterCrash(nil)
	floor := l.getSyncedSegments()[1].lsn
	requireNoError(t, l.DeleteBefore(floor))
	reopened, err := Open(cachedManifestFS{FS: disk, cache: cache}, testDirectory, Options{})
	requireNoError(t, err)
	defer reopened.Close()
	recovered, err := Open(disk.CloneAfterCrash(nil), testDirectory, Options{IsReadOnly: true})
	requireNoError(t, err)
	requireEqual(t, "floor", recovered.GetFloor(), floor)
}
