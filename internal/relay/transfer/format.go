// Package transfer rebuilds a relay's data directory from another relay.
//
// The source serves a decoder checkpoint and the synced change log, which reaches at least to that
// checkpoint. It deletes no segment while it does so, and checks each block before it sends it. The
// response, version 1, is one line of JSON (see index) and then the contents of the listed files:
//
//	{"version":1,"floor":...,"end":...,"files":[{"directory":...,"name":...,"size":...},...],"fingerprints":[...]}\n
//	file 0 | file 1 | ...
//
// The destination's data directory holds these subdirectories, and its other contents are untouched:
//
//	log, decoder  the relay's data
//	incoming      a download in progress, which a restart discards
//	staged        a complete and synced download, which a restart finishes moving into position
//
// Renaming incoming to staged is the commit point, so after FinishInstall the log and the checkpoint
// are both old or both new.
package transfer

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// The subdirectories of a relay's data directory.
const (
	LogDirectory      = "log"
	DecoderDirectory  = "decoder"
	incomingDirectory = "incoming"
	stagedDirectory   = "staged"
)

var dataDirectories = []string{LogDirectory, DecoderDirectory}

// ListDirectories returns the subdirectories whose contents Fetch and FinishInstall may delete.
func ListDirectories() []string {
	return append([]string{incomingDirectory, stagedDirectory}, dataDirectories...)
}

const (
	formatVersion = 1
	maxIndexSize  = 64 << 20
	maxFileSize   = 1 << 42 // with maxIndexSize, the sum of all sizes cannot overflow
	// stallTimeout ends a transfer whose other side makes no progress.
	stallTimeout = time.Minute
)

// index describes a response.
type index struct {
	Version int         `json:"version"`
	Floor   pg.LSN      `json:"floor"`
	End     pg.Position `json:"end"`
	Files   []indexFile `json:"files"`
	// Fingerprints is optional, and in ascending order.
	Fingerprints []wal.Fingerprint `json:"fingerprints"`
}

type indexFile struct {
	Directory string `json:"directory"` // LogDirectory or DecoderDirectory
	Name      string `json:"name"`
	Size      int64  `json:"size"`
}

// readIndex reads and validates the first line of a response, and returns a reader of the rest.
func readIndex(body io.Reader) (*index, io.Reader, error) {
	buffered := bufio.NewReader(io.LimitReader(body, maxIndexSize))
	line, err := buffered.ReadBytes('\n')
	contents := &index{}
	if err == nil {
		err = json.Unmarshal(line, contents)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("read the file index: %w", err)
	}
	if contents.Version != formatVersion {
		return nil, nil, fmt.Errorf("the peer sent format version %d, expected %d: run the same pgfanout release on both relays",
			contents.Version, formatVersion)
	}
	for _, file := range contents.Files {
		isPlainName := filepath.IsLocal(file.Name) && filepath.Base(file.Name) == file.Name && file.Name != "."
		if !slices.Contains(dataDirectories, file.Directory) || !isPlainName || file.Size < 0 || file.Size > maxFileSize {
			return nil, nil, fmt.Errorf("the file index has an invalid entry: directory %q, name %q, size %d", file.Directory, file.Name, file.Size)
		}
	}
	return contents, io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), body), nil
}

func (i *index) getTotalSize() (size int64) {
	for _, file := range i.Files {
		size += file.Size
	}
	return size
}
