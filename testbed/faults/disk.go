package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
)

const (
	volumeOptions = "size=256m"
	// manifestBodyOffset is that of the format in the comment of package changelog.
	manifestBodyOffset = 20
	maxGarbageSize     = 8192
)

// mountVolumes gives each relay a small file system, if this process is permitted to mount one.
func (c *cluster) mountVolumes() error {
	for _, relay := range c.Relays {
		volume := relay.DataDirectory
		relay.DataDirectory = filepath.Join(volume, "data")
		if err := os.Mkdir(volume, 0o755); err != nil {
			return err
		}
		if unix.Mount("tmpfs", volume, "tmpfs", 0, volumeOptions) == nil {
			c.volumes[relay] = volume
		}
	}
	return nil
}

func (c *cluster) unmountVolumes() (err error) {
	for _, volume := range c.volumes {
		err = errors.Join(err, unix.Unmount(volume, unix.MNT_DETACH))
	}
	return err
}

// fillRelayDisk keeps the relay's volume full for a while. Without a volume it fails the relay's
// writes instead.
func (a *actor) fillRelayDisk() error {
	relay := choose(a, a.Relays)
	volume, isMounted := a.volumes[relay]
	if !isMounted {
		return a.failRelayWrites()
	}
	defer a.lockTarget(relay.Name)()
	filler, err := os.Create(filepath.Join(volume, "filler"))
	if err != nil {
		return err
	}
	zeros := make([]byte, 1<<20)
	for deadline := time.Now().Add(time.Duration(500+a.random.IntN(4000)) * time.Millisecond); err == nil && time.Now().Before(deadline); {
		if _, err = filler.Write(zeros); errors.Is(err, unix.ENOSPC) {
			err = task.Sleep(a.ctx, 10*time.Millisecond)
		}
	}
	if err == nil && a.random.IntN(3) == 0 {
		err = requireNoCrash(a.ctx, relay.Daemon)
		relay.Kill()
		err = errors.Join(err, relay.Start())
		a.sleepUpTo(maxDowntime)
	}
	return errors.Join(err, filler.Close(), os.Remove(filler.Name()))
}

// failRelayWrites makes every write beyond a small file offset fail with EFBIG for a while.
func (a *actor) failRelayWrites() error {
	relay := choose(a, a.Relays)
	defer a.lockTarget(relay.Name)()
	if err := requireNoCrash(a.ctx, relay.Daemon); err != nil {
		return err
	}
	var original unix.Rlimit
	if err := unix.Prlimit(relay.GetPID(), unix.RLIMIT_FSIZE, nil, &original); err != nil {
		return err
	}
	err := unix.Prlimit(relay.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: a.random.Uint64N(64 << 10), Max: original.Max}, nil)
	a.sleepWhileSilent()
	return errors.Join(err, requireNoCrash(a.ctx, relay.Daemon), unix.Prlimit(relay.GetPID(), unix.RLIMIT_FSIZE, &original, nil))
}

// listSegments returns the paths of the change log's segments in ascending order.
func listSegments(relay *topology.Relay) []string {
	paths, _ := filepath.Glob(filepath.Join(relay.DataDirectory, "log", "*.segment")) // the pattern is valid
	return paths
}

// tearRelayTail kills a relay and gives its change log the state after a power loss: the bytes above
// the synced offset are missing or arbitrary.
func (a *actor) tearRelayTail() error {
	relay := choose(a, a.Relays)
	return a.restartDaemon(relay.Daemon, func() error {
		manifest, err := os.ReadFile(filepath.Join(relay.DataDirectory, "log", "manifest"))
		if errors.Is(err, fs.ErrNotExist) || len(manifest) < manifestBodyOffset {
			return nil // the relay has not finished its bootstrap
		}
		body := codec.NewReader(manifest[manifestBodyOffset:])
		codec.ReadInteger[int64](body) // the offset of the first segment
		syncedOffset := codec.ReadInteger[int64](body)
		segments := listSegments(relay)
		for _, path := range segments {
			err = errors.Join(err, a.tearSegment(path, syncedOffset))
		}
		spills, _ := filepath.Glob(filepath.Join(relay.DataDirectory, "decoder", "spill-*")) // the pattern is valid
		for _, path := range append(spills, segments[max(0, len(segments)-1):]...) {
			err = errors.Join(err, a.appendGarbage(path))
		}
		return err
	})
}

func (a *actor) tearSegment(path string, syncedOffset int64) error {
	offsetText, _, _ := strings.Cut(filepath.Base(path), "-")
	offset, err := strconv.ParseInt(offsetText, 16, 64)
	if err != nil {
		return fmt.Errorf("parse the name of %s: %w", path, err)
	}
	info, err := os.Stat(path)
	syncedSize := max(0, syncedOffset-offset)
	if err != nil || info.Size() <= syncedSize {
		return err
	}
	a.countEffect("segment lost unsynced bytes")
	return os.Truncate(path, syncedSize+a.random.Int64N(info.Size()-syncedSize))
}

// appendGarbage imitates a write that extended a file without storing its data.
func (a *actor) appendGarbage(path string) error {
	garbage := make([]byte, a.random.IntN(maxGarbageSize))
	for index := range garbage[:len(garbage)*a.random.IntN(2)] {
		garbage[index] = byte(a.random.Uint32())
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(garbage)
	return errors.Join(err, file.Close())
}

// permitLossOfRelayData is called before a relay's synced data is destroyed. No slot may be lost
// while an intact peer has the change log.
func (a *actor) permitLossOfRelayData() {
	if a.permitLossAfterCorruption(); len(a.Relays) == 1 {
		a.permitLossOfAll()
	}
}

// permitLossAfterCorruption accounts for damage that no reader has found yet.
func (c *campaign) permitLossAfterCorruption() {
	c.corruptPaths = slices.DeleteFunc(c.corruptPaths, func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	})
	if len(c.corruptPaths) > 0 {
		c.permitLossOfAll()
	}
}

// corruptRelayFiles changes one bit in files that a stopped applier or the relay's restart needs.
func (a *actor) corruptRelayFiles() error {
	a.permitLossOfRelayData()
	relay := choose(a, a.Relays)
	return a.restartDaemon(choose(a, a.Subscribers).Applier, func() error {
		_ = task.Sleep(a.ctx, 2*time.Second) // the next wait reports the end of ctx
		return a.restartDaemon(relay.Daemon, func() (err error) {
			paths := listSegments(relay)
			if a.random.IntN(4) == 0 {
				paths = []string{filepath.Join(relay.DataDirectory, "decoder", "checkpoint")}
			}
			for _, path := range paths[max(0, len(paths)-1-a.random.IntN(3)):] {
				err = errors.Join(err, a.flipBit(path))
			}
			return err
		})
	})
}

func (a *actor) flipBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	content[a.random.IntN(len(content))] ^= 1 << a.random.IntN(8)
	if filepath.Ext(path) == ".segment" {
		a.corruptPaths = append(a.corruptPaths, path)
	}
	return os.WriteFile(path, content, 0o600)
}

func (a *actor) eraseRelayDisk() error {
	a.permitLossOfRelayData()
	relay := choose(a, a.Relays)
	return a.restartDaemon(relay.Daemon, func() error { return os.RemoveAll(relay.DataDirectory) })
}

// restoreRelayDisk starts a relay on a copy of its data directory that is some seconds old.
func (a *actor) restoreRelayDisk() error {
	a.permitLossOfRelayData()
	relay := choose(a, a.Relays)
	backup := filepath.Join(a.Directory, "relay-backup")
	if err := a.restartDaemon(relay.Daemon, func() error { return os.CopyFS(backup, os.DirFS(relay.DataDirectory)) }); err != nil {
		return err
	}
	a.sleepUpTo(2 * maxSilence)
	return a.restartDaemon(relay.Daemon, func() error {
		return errors.Join(os.RemoveAll(relay.DataDirectory), os.CopyFS(relay.DataDirectory, os.DirFS(backup)), os.RemoveAll(backup))
	})
}
