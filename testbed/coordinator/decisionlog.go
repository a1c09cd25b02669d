package coordinator

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"pgfanout/internal/base/vfs"
)

const (
	logFileName = "decisions"
	logVersion  = "decisions-v1"
	// defaultCompactionSize is the growth in bytes after which the log is rewritten.
	defaultCompactionSize = 1 << 20
	identifierLength      = 10
	checksumLength        = 8
)

// errCorruptLog reports damage that an interrupted write cannot explain.
var errCorruptLog = errors.New("corrupt decision log")

// decisionLog holds the payments whose verdict is commit, until every participant has acknowledged
// it. Its format is in the package comment. Its methods are safe for concurrent use.
type decisionLog struct {
	filesystem     vfs.FS
	path           string
	id             string // random, and constant for the life of the file
	compactionSize int

	mutex      sync.Mutex // guards the fields of this group; never held during I/O
	committed  map[string]struct{}
	queue      []string // tokens that are not written yet
	queueCount uint64   // of all tokens ever queued

	writeMutex   sync.Mutex // guards the fields of this group; acquired before mutex
	file         vfs.File
	growth       int    // bytes appended since the last compaction
	durableCount uint64 // <= queueCount
	err          error  // after a failed write, the file's contents are unknown
}

func newIdentifier() string { return strings.ToLower(rand.Text()[:identifierLength]) }

// openDecisionLog reads or creates the log in directory.
func openDecisionLog(filesystem vfs.FS, directory string, compactionSize int) (*decisionLog, error) {
	log := &decisionLog{
		filesystem: filesystem, path: filepath.Join(directory, logFileName),
		compactionSize: compactionSize, committed: map[string]struct{}{},
	}
	contents, err := vfs.ReadFile(filesystem, log.path)
	if errors.Is(err, fs.ErrNotExist) {
		log.id = newIdentifier()
		err = nil
	} else if err == nil {
		log.id, err = parseLog(contents, log.committed)
	}
	if err == nil {
		err = log.compact()
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", log.path, err)
	}
	return log, nil
}

// parseLog adds the unacknowledged commits of contents to committed, and returns the log's ID.
func parseLog(contents []byte, committed map[string]struct{}) (id string, err error) {
	lines := slices.Collect(bytes.Lines(contents))
	for index, line := range lines {
		tokens := strings.Fields(string(line[min(len(line), checksumLength):]))
		if !bytes.Equal(line, formatLine(tokens)) {
			if index > 0 && index == len(lines)-1 {
				break // an interrupted write, whose commits were not sent to any participant
			}
			return "", fmt.Errorf("%w: checksum mismatch in line %d", errCorruptLog, index+1)
		}
		if index == 0 {
			if len(tokens) < 2 || tokens[0] != logVersion {
				break
			}
			id = tokens[1]
			tokens = tokens[2:]
		}
		for _, token := range tokens {
			if token[0] == '+' {
				committed[token[1:]] = struct{}{}
			} else {
				delete(committed, token[1:])
			}
		}
	}
	if id == "" {
		return "", fmt.Errorf("%w: expected a first line with version %s", errCorruptLog, logVersion)
	}
	return id, nil
}

func formatLine(tokens []string) []byte {
	text := []byte(strings.Join(tokens, " "))
	return fmt.Appendf(nil, "%0*x %s\n", checksumLength, crc32.ChecksumIEEE(text), text)
}

// listCommitted returns the payments that are recorded and not forgotten, sorted.
func (l *decisionLog) listCommitted() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(maps.Keys(l.committed))
}

// recordCommit durably records the commit of the payment key. Concurrent calls share one sync.
// After an error the verdict is unknown until the log is opened again.
func (l *decisionLog) recordCommit(key string) error {
	l.mutex.Lock()
	l.committed[key] = struct{}{}
	l.queue = append(l.queue, "+"+key)
	l.queueCount++
	requiredCount := l.queueCount
	l.mutex.Unlock()

	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.durableCount >= requiredCount {
		return nil
	}
	if l.err == nil {
		l.err = l.writeQueue()
	}
	return l.err
}

// forgetCommit removes the payment key with the next write. A crash before that only repeats its verdict.
func (l *decisionLog) forgetCommit(key string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.committed, key)
	l.queue = append(l.queue, "-"+key)
	l.queueCount++
}

func (l *decisionLog) writeQueue() error {
	l.mutex.Lock()
	tokens := l.queue
	count := l.queueCount
	l.queue = nil
	l.mutex.Unlock()

	var err error
	if l.growth >= l.compactionSize {
		err = l.compact()
	} else {
		line := formatLine(tokens)
		l.growth += len(line)
		if _, err = l.file.Write(line); err == nil {
			err = l.file.Sync()
		}
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", l.path, err)
	}
	l.durableCount = count
	return nil
}

// compact atomically replaces the file by one line with all current commits, and leaves it open.
func (l *decisionLog) compact() error {
	tokens := []string{logVersion, l.id}
	for _, key := range l.listCommitted() {
		tokens = append(tokens, "+"+key)
	}
	file, err := l.filesystem.Create(l.path + vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	if _, err = file.Write(formatLine(tokens)); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = vfs.RenameDurably(l.filesystem, l.path+vfs.TemporarySuffix, l.path)
	}
	if err == nil {
		file, l.file, l.growth = l.file, file, 0
	}
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	return err
}

// closeFile writes the queued tokens and closes the file.
func (l *decisionLog) closeFile() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	var err error
	if l.err == nil {
		err = l.writeQueue()
	}
	return errors.Join(err, l.file.Close())
}
