// Package statefile stores a small value in a file that is replaced atomically.
//
// The file is text: a line with the format version and the CRC-32C of the remainder, both in
// hexadecimal, and then the value as JSON.
package statefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/vfs"
)

const (
	version      = 1
	headerFormat = "pgfanout-state %x %08x"
)

// ErrCorrupt reports a file whose contents do not match its checksum.
var ErrCorrupt = errors.New("corrupt state file")

// Save durably replaces the file with value.
func Save(filesystem vfs.FS, path string, value any) error {
	body, err := json.MarshalIndent(value, "", "\t")
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(filesystem, path, fmt.Appendf(nil, headerFormat+"\n%s", version, codec.ComputeChecksum(body), body))
}

// Load reads the file into value. A missing file leaves value unchanged.
func Load(filesystem vfs.FS, path string, value any) error {
	data, err := vfs.ReadFile(filesystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	header, body, _ := bytes.Cut(data, []byte("\n"))
	var actualVersion, checksum uint32
	if _, err := fmt.Sscanf(string(header), headerFormat, &actualVersion, &checksum); err != nil || checksum != codec.ComputeChecksum(body) {
		return fmt.Errorf("read %s: %w", path, ErrCorrupt)
	}
	if actualVersion != version {
		return fmt.Errorf("read %s: expected format version %d, actual %d; run the pgfanout release that wrote it", path, version, actualVersion)
	}
	return json.Unmarshal(body, value)
}
