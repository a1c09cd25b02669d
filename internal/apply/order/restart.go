package order

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// Restart is the error that ends a session which a new one can replace at once.
type Restart struct {
	// Cause names what the next session does differently. The applier reports a Cause that recurs without progress, so
	// restarts that each remove another obstacle must have different causes.
	Cause string
	// IsBounded exempts the restart from that report.
	IsBounded bool
}

func (r *Restart) Error() string { return r.Cause }

// NewRestart returns a Restart with a formatted cause.
func NewRestart(format string, arguments ...any) error {
	return &Restart{Cause: fmt.Sprintf(format, arguments...)}
}

// NewBoundedRestart is NewRestart for a step of a procedure that limits or reports its own repetitions.
func NewBoundedRestart(format string, arguments ...any) error {
	return &Restart{Cause: fmt.Sprintf(format, arguments...), IsBounded: true}
}

// IsRestart reports whether err is a Restart.
func IsRestart(err error) bool {
	_, isRestart := errors.AsType[*Restart](err)
	return isRestart
}

// IsIdleAt reports whether the last entry that Run has read is a heartbeat at appliedLSN.
func (s *Sequencer) IsIdleAt(appliedLSN pg.LSN) bool {
	return s.header.Kind == entry.Heartbeat && s.header.EndLSN == appliedLSN
}
