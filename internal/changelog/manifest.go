package changelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
)

const (
	manifestName       = "manifest"
	manifestMagic      = "PGFANLOG"
	formatVersion      = 4
	manifestHeaderSize = 20
	manifestCopySize   = 4096
)

// manifest is the durable extent of the log. floorOffset < syncedOffset.
type manifest struct {
	floorOffset  int64
	syncedOffset int64
	end          pg.Position
	heartbeat    []byte // the entry that follows syncedOffset, if that is a heartbeat
	annotatedLSN pg.LSN // see Log.GetAnnotatedLSN; from version 4
}

// encodeCopy returns one of the two copies in the manifest file.
func (m *manifest) encodeCopy() []byte {
	body := codec.AppendInteger(codec.AppendInteger(nil, m.floorOffset), m.syncedOffset)
	body = codec.AppendInteger(codec.AppendBytes(codec.AppendPosition(body, m.end), m.heartbeat), m.annotatedLSN)
	data := make([]byte, manifestCopySize)
	copy(data, manifestMagic)
	binary.LittleEndian.PutUint32(data[8:], formatVersion)
	binary.LittleEndian.PutUint32(data[16:], uint32(len(body)))
	copy(data[manifestHeaderSize:], body)
	binary.LittleEndian.PutUint32(data[12:], codec.ComputeChecksum(data[16:manifestHeaderSize+len(body)]))
	return data
}

func (m *manifest) encodeFile() []byte { return bytes.Repeat(m.encodeCopy(), 2) }

// parseManifestCopy returns the version of a copy, or 0 if it has none, and whether it is valid.
func parseManifestCopy(data []byte) (m manifest, version uint32, isValid bool) {
	if len(data) < manifestCopySize || !bytes.HasPrefix(data, []byte(manifestMagic)) {
		return m, 0, false
	}
	version = binary.LittleEndian.Uint32(data[8:])
	end := manifestHeaderSize + int(binary.LittleEndian.Uint32(data[16:]))
	if version < 1 || version > formatVersion || end > manifestCopySize ||
		codec.ComputeChecksum(data[16:end]) != binary.LittleEndian.Uint32(data[12:]) {
		return m, version, false
	}
	r := codec.NewReader(data[manifestHeaderSize:end])
	m = manifest{
		floorOffset: codec.ReadInteger[int64](r), syncedOffset: codec.ReadInteger[int64](r),
		end: r.ReadPosition(), heartbeat: slices.Clone(r.ReadBytes()),
	}
	if version >= 4 {
		m.annotatedLSN = codec.ReadInteger[pg.LSN](r)
	}
	return m, version, r.Finish() == nil && m.floorOffset >= 0 && m.floorOffset < m.syncedOffset
}

// readManifest returns the first valid copy, which is the newer one, and its index.
func readManifest(filesystem vfs.FS, directory string) (m manifest, copyIndex int, err error) {
	path := filepath.Join(directory, manifestName)
	data, err := vfs.ReadFile(filesystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, 0, fmt.Errorf("open %s: %w", directory, ErrNoLog)
	}
	if err != nil {
		return m, 0, err
	}
	var versions [2]uint32
	for copyIndex = range versions {
		var isValid bool
		m, versions[copyIndex], isValid = parseManifestCopy(data[min(len(data), copyIndex*manifestCopySize):])
		if isValid {
			return m, copyIndex, nil
		}
	}
	if versions[0] == versions[1] && versions[0] > formatVersion {
		return m, 0, fmt.Errorf("%s has format version %d, expected at most %d: run the pgfanout release that wrote it", path, versions[0], formatVersion)
	}
	return m, 0, &CorruptionError{Path: path, Detail: "neither copy of the manifest is valid"}
}

// writeManifest overwrites the given copies in order, and syncs each before it touches the next.
func writeManifest(filesystem vfs.FS, directory string, m *manifest, copyIndexes ...int) error {
	file, err := filesystem.OpenReadWrite(filepath.Join(directory, manifestName))
	if err != nil {
		return err
	}
	data := m.encodeCopy()
	for _, index := range copyIndexes {
		if _, err = file.WriteAt(data, int64(index*manifestCopySize)); err == nil {
			err = file.Sync()
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}
