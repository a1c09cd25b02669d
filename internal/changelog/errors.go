package changelog

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
)

// The conditions that callers distinguish with errors.Is.
var (
	ErrNoLog      = errors.New("the directory holds no change log")
	ErrCorrupt    = errors.New("the change log is corrupt")
	ErrBelowFloor = errors.New("the position is below the floor of the change log")
	ErrClosed     = errors.New("the change log is closed")
)

var errReadOnly = errors.New("the change log is open read-only")

// CorruptionError reports data that was written or synced and is now missing or different. It
// matches ErrCorrupt.
type CorruptionError struct {
	Path   string // the segment or the manifest
	Offset int64  // in that file
	Detail string
	// NextLSN is the floor at which the log no longer contains the damaged segment. It is 0 if no
	// later segment exists.
	NextLSN pg.LSN
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("change log file %s is corrupt at offset %d: %s", e.Path, e.Offset, e.Detail)
}

func (e *CorruptionError) Unwrap() error { return ErrCorrupt }
