package decode

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
)

const checkpointFileName = "checkpoint"

var errClosed = errors.New("the decoder is closed")

// Checkpoint is a decoder's state at Position. It has no effect until Commit, and may be dropped.
type Checkpoint struct {
	Position pg.Position
	Shutdown pg.Shutdown // see Decoder.GetShutdown

	directory  *directory
	sequence   int64
	contents   codec.Parts
	spillFiles []spillFile // copies, whose sizes are those at Position
}

// CheckpointFile is an open file of a checkpoint, which consists of its first Size bytes.
type CheckpointFile struct {
	Name string
	Size int64
	File vfs.File
}

// retiredFile is a spill file that only the checkpoints up to lastSequence can refer to.
type retiredFile struct {
	*spillFile
	lastSequence int64
}

// directory decides when checkpoints become durable and when spill files are removed. It is the
// only state that the decoder's goroutine shares with others.
type directory struct {
	filesystem vfs.FS
	path       string

	// commitMutex is held during I/O, so the decoder's goroutine takes it only to close.
	commitMutex sync.Mutex
	committed   *Checkpoint // without its contents; nil before the first
	err         error       // fails every later commit

	// stateMutex is taken after commitMutex.
	stateMutex   sync.Mutex
	lastSequence int64 // of the last checkpoint that was started
	retiredFiles []retiredFile
}

// removeUnusedFiles removes the decoder's files other than the named ones.
func (d *directory) removeUnusedFiles(usedNames []string) error {
	names, err := d.filesystem.List(d.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		isOwned := strings.HasPrefix(name, checkpointFileName) || strings.HasPrefix(name, spillFilePrefix)
		if isOwned && !slices.Contains(usedNames, name) {
			// The sync orders the removal of a checkpoint before that of its spill files.
			if err := errors.Join(d.filesystem.Remove(filepath.Join(d.path, name)), d.filesystem.SyncDirectory(d.path)); err != nil {
				return err
			}
		}
	}
	return nil
}

// newCheckpoint returns the next checkpoint, which refers to the current contents of files.
func (d *directory) newCheckpoint(position pg.Position, contents codec.Parts, files []*spillFile) *Checkpoint {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	d.lastSequence++
	checkpoint := &Checkpoint{Position: position, directory: d, sequence: d.lastSequence, contents: contents}
	for _, file := range files {
		file.isCheckpointed = true
		checkpoint.spillFiles = append(checkpoint.spillFiles, *file)
	}
	return checkpoint
}

// retireFile removes a file that no buffer refers to, as soon as no checkpoint can need it.
func (d *directory) retireFile(file *spillFile) error {
	if !file.isCheckpointed {
		return d.removeFile(file)
	}
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	d.retiredFiles = append(d.retiredFiles, retiredFile{file, d.lastSequence})
	return nil
}

func (d *directory) removeFile(file *spillFile) error {
	return errors.Join(d.filesystem.Remove(file.path), file.file.Close())
}

// takeRetiredFiles returns and forgets the files that no checkpoint from sequence on refers to.
func (d *directory) takeRetiredFiles(sequence int64) (files []*spillFile) {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	for len(d.retiredFiles) > 0 && d.retiredFiles[0].lastSequence < sequence {
		files = append(files, d.retiredFiles[0].spillFile)
		d.retiredFiles = d.retiredFiles[1:]
	}
	return files
}

// Commit makes the checkpoint the one that Restore reads, unless a later one is committed. Call it
// only after everything that the decoder output before the checkpoint is durable. It may run on any
// goroutine.
func (c *Checkpoint) Commit() error {
	d := c.directory
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if d.err != nil || (d.committed != nil && d.committed.sequence >= c.sequence) {
		return d.err
	}
	if err := c.writeFiles(); err != nil {
		// After a failed sync, a later one may succeed without having written the data.
		d.err = fmt.Errorf("commit the decoder checkpoint at %s: %w", c.Position.LSN, err)
		return d.err
	}
	d.committed = c
	c.contents = nil
	var err error
	for _, file := range d.takeRetiredFiles(c.sequence) {
		err = errors.Join(err, d.removeFile(file))
	}
	return err
}

func (c *Checkpoint) writeFiles() error {
	d := c.directory
	syncedSizes := map[int64]int64{} // by file number
	if d.committed != nil {
		for _, file := range d.committed.spillFiles {
			syncedSizes[file.number] = file.size
		}
	}
	for _, file := range c.spillFiles {
		syncedSize, isNamed := syncedSizes[file.number]
		var err error
		if syncedSize < file.size {
			err = file.file.Sync()
		}
		if err == nil && !isNamed {
			err = d.filesystem.SyncDirectory(d.path)
		}
		if err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(d.filesystem, filepath.Join(d.path, checkpointFileName), c.contents...)
}

// OpenCheckpointFiles opens the files of the last committed checkpoint, from which Restore can start
// in another directory. Their contents stay readable until the caller closes them. It may run on any
// goroutine.
func (d *Decoder) OpenCheckpointFiles() (pg.Position, []CheckpointFile, error) {
	return d.directory.openCheckpointFiles()
}

func (d *directory) openCheckpointFiles() (_ pg.Position, files []CheckpointFile, err error) {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if d.err != nil {
		return pg.Position{}, nil, d.err
	}
	if d.committed == nil {
		return pg.Position{}, nil, ErrNoCheckpoint
	}
	for _, file := range d.committed.spillFiles {
		files = append(files, CheckpointFile{Name: getSpillFileName(file.number), Size: file.size})
	}
	files = append(files, CheckpointFile{Name: checkpointFileName})
	openCount := 0
	for openCount < len(files) && err == nil {
		files[openCount].File, err = d.filesystem.Open(filepath.Join(d.path, files[openCount].Name))
		if err == nil {
			openCount++
		}
	}
	if last := &files[len(files)-1]; err == nil {
		last.Size, err = last.File.GetSize()
	}
	if err != nil {
		for _, file := range files[:openCount] {
			err = errors.Join(err, file.File.Close())
		}
		return pg.Position{}, nil, err
	}
	return d.committed.Position, files, nil
}

// closeFiles waits for any running commit, fails later ones, and closes all spill files.
func (d *directory) closeFiles(liveFiles []*spillFile) (err error) {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	if errors.Is(d.err, errClosed) {
		return nil
	}
	d.err = errClosed
	for _, file := range append(liveFiles, d.takeRetiredFiles(d.lastSequence+1)...) {
		if file.file != nil {
			err = errors.Join(err, file.file.Close())
		}
	}
	return err
}
