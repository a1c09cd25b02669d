package decode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/vfs"
)

const (
	checkpointMagic   = "pgfanout-dckp"
	checkpointVersion = 6
	// maxInlineSize limits the bytes of a buffer that a checkpoint contains. A larger buffer is spilled,
	// so that it is written once and not for every checkpoint.
	maxInlineSize = 4096
)

// StartCheckpoint captures the state at the current position. It syncs nothing, and its cost does not
// depend on the bytes that are already spilled.
func (d *Decoder) StartCheckpoint() (*Checkpoint, error) {
	if d.err != nil {
		return nil, d.err
	}
	if err := d.recordFailure(errors.Join(d.reclaimSpillSpace(), d.rowFiles.blocks.waitForBlocks(0))); err != nil {
		return nil, err
	}
	for _, b := range d.transactions.listBuffers() {
		if b.memorySize > maxInlineSize {
			if err := d.recordFailure(d.transactions.buffers.spillBuffer(b)); err != nil {
				return nil, err
			}
		}
	}
	contents := d.encodeState(binary.LittleEndian.AppendUint32([]byte(checkpointMagic), checkpointVersion)).AppendChecksum()
	checkpoint := d.directory.newCheckpoint(d.GetPosition(), contents, d.transactions.listFiles())
	checkpoint.Shutdown = d.GetShutdown()
	return checkpoint, nil
}

// Restore returns a decoder at the position of the checkpoint that was last committed in the directory.
// From there it outputs the same messages as the decoder that wrote the checkpoint.
func Restore(options Options) (*Decoder, error) {
	d := newDecoder(options)
	if err := d.restoreFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the decoder from %s: %w", options.Directory, err), d.Close())
	}
	return d, nil
}

func (d *Decoder) restoreFiles() error {
	filesystem := d.directory.filesystem
	path := d.directory.path
	contents, err := vfs.ReadFile(filesystem, filepath.Join(path, checkpointFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNoCheckpoint
	} else if err != nil {
		return err
	}
	body, err := checkCheckpoint(contents)
	if err != nil {
		return err
	}
	if err := d.readState(codec.NewReader(body), binary.LittleEndian.Uint32(contents[len(checkpointMagic):])); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	// A process that was killed may have renamed the checkpoint without making that durable.
	if err := filesystem.SyncDirectory(path); err != nil {
		return err
	}
	usedNames := []string{checkpointFileName}
	for _, file := range d.transactions.listFiles() {
		if err := file.reopenFile(filesystem, path); err != nil {
			return err
		}
		usedNames = append(usedNames, getSpillFileName(file.number))
	}
	d.directory.committed = d.directory.newCheckpoint(d.GetPosition(), nil, d.transactions.listFiles())
	return d.directory.removeUnusedFiles(usedNames)
}

// checkCheckpoint returns the body of a checkpoint file.
func checkCheckpoint(contents []byte) ([]byte, error) {
	bodyStart := len(checkpointMagic) + 4
	bodyEnd := len(contents) - 4
	if bodyEnd < bodyStart || !bytes.HasPrefix(contents, []byte(checkpointMagic)) {
		return nil, fmt.Errorf("%w: the checkpoint file does not start with %q", ErrCorrupt, checkpointMagic)
	}
	if _, err := codec.CutChecksum(contents); err != nil {
		return nil, fmt.Errorf("%w: the checkpoint file: %w", ErrCorrupt, err)
	}
	if version := binary.LittleEndian.Uint32(contents[len(checkpointMagic):]); version < 1 || version > checkpointVersion {
		return nil, fmt.Errorf("the checkpoint has format version %d: expected 1 to %d; run the release of pgfanout that wrote it", version, checkpointVersion)
	}
	return contents[bodyStart:bodyEnd], nil
}
