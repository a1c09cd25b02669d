package datastore

import (
	"errors"
	"fmt"
	"io"
	"sort"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/decode"
	"pgfanout/internal/relay/transfer"
)

const (
	fallbackDirectory = "fallback"
	// fallbackNameFormat names a fallback by its LSN and timeline, so that names sort by LSN.
	fallbackNameFormat = "%016X-%08X"
	// incompleteFallback is the directory of a fallback that is being written or removed.
	incompleteFallback = "incomplete"
)

// selectFallbacks returns the ascending checkpoints that must be kept. A promoted standby's timeline
// forks at or after its replay position, so each standby needs the last checkpoint at or below that
// position. It also needs the next one, which replaces the former when the standby passes it;
// otherwise a standby that is always behind would retain WAL forever.
func selectFallbacks(checkpoints []pg.Position, standbyLSNs []pg.LSN) []pg.Position {
	isRequired := make([]bool, len(checkpoints)+1)
	for _, lsn := range standbyLSNs {
		next := max(1, sort.Search(len(checkpoints), func(index int) bool { return checkpoints[index].LSN > lsn }))
		isRequired[next-1] = true
		isRequired[next] = true
	}
	var required []pg.Position
	for index, checkpoint := range checkpoints {
		if isRequired[index] {
			required = append(required, checkpoint)
		}
	}
	return required
}

func (s *Store) getFallbackPath(fallback pg.Position) string {
	return s.getPath(fallbackDirectory, fmt.Sprintf(fallbackNameFormat, uint64(fallback.LSN), fallback.Timeline))
}

func (s *Store) loadFallbacks() error {
	if err := s.options.FS.MkdirAll(s.getPath(fallbackDirectory)); err != nil {
		return err
	}
	names, err := s.options.FS.List(s.getPath(fallbackDirectory))
	if err != nil {
		return err
	}
	var fallbacks []pg.Position
	for _, name := range names {
		fallback := pg.Position{SystemID: s.GetMetadata().SystemID}
		if _, err := fmt.Sscanf(name, fallbackNameFormat, &fallback.LSN, &fallback.Timeline); err == nil {
			fallbacks = append(fallbacks, fallback)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fallbacks = fallbacks
	return nil
}

// saveFallback copies the latest checkpoint, which is at position.
func (s *Store) saveFallback(position pg.Position) error {
	filesystem := s.options.FS
	directory := s.getPath(fallbackDirectory, incompleteFallback)
	if exists, err := vfs.PathExists(filesystem, s.getFallbackPath(position)); exists || err != nil {
		return err
	}
	_, files, err := s.GetDecoder().OpenCheckpointFiles()
	if err != nil {
		return err
	}
	err = errors.Join(filesystem.RemoveAll(directory), filesystem.MkdirAll(directory), s.requireFallbackSpace(files))
	for _, file := range files {
		if err == nil {
			err = vfs.WriteFile(filesystem, s.getPath(fallbackDirectory, incompleteFallback, file.Name), func(writer io.Writer) error {
				_, err := io.CopyN(writer, file.File, file.Size)
				return err
			})
		}
		err = errors.Join(err, file.File.Close())
	}
	if err == nil {
		err = filesystem.SyncDirectory(directory)
	}
	if err == nil {
		err = vfs.RenameDurably(filesystem, directory, s.getFallbackPath(position))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("save a checkpoint for a standby that is behind: %w", err), filesystem.RemoveAll(directory))
	}
	return s.loadFallbacks()
}

// requireFallbackSpace leaves half of the available space to the log.
func (s *Store) requireFallbackSpace(files []decode.CheckpointFile) error {
	var size int64
	for _, file := range files {
		size += file.Size
	}
	space, err := s.options.FS.GetSpace(s.options.Directory)
	if err == nil && size > space.Available/2 {
		return fmt.Errorf("its %d bytes exceed half of the available space", size)
	}
	return err
}

func isAnyPosition(pg.Position) bool { return true }

func (s *Store) removeFallbacks(shouldRemove func(pg.Position) bool) error {
	if err := s.loadFallbacks(); err != nil {
		return err
	}
	for _, fallback := range s.fallbacks {
		if shouldRemove(fallback) {
			if err := s.removeDirectory(s.getFallbackPath(fallback)); err != nil {
				return err
			}
		}
	}
	return s.loadFallbacks()
}

// removeDirectory removes a checkpoint's directory atomically.
func (s *Store) removeDirectory(directory string) error {
	filesystem := s.options.FS
	incomplete := s.getPath(fallbackDirectory, incompleteFallback)
	if err := filesystem.RemoveAll(incomplete); err != nil {
		return err
	}
	if err := vfs.RenameDurably(filesystem, directory, incomplete); err != nil {
		return err
	}
	return filesystem.RemoveAll(incomplete)
}

// restoreFallback makes the last fallback the latest checkpoint if there is none, which is also the
// state after a crash in discardAfter.
func (s *Store) restoreFallback() error {
	exists, err := vfs.PathExists(s.options.FS, s.getPath(transfer.DecoderDirectory))
	if exists || err != nil || len(s.fallbacks) == 0 {
		return err
	}
	if err := vfs.RenameDurably(s.options.FS, s.getFallbackPath(s.fallbacks[len(s.fallbacks)-1]), s.getPath(transfer.DecoderDirectory)); err != nil {
		return err
	}
	return s.loadFallbacks()
}
