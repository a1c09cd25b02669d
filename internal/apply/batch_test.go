package apply

import (
	"errors"
	"testing"
)

// A directly applied entry commits the position of all entries before it, so drain must not
// succeed while the open batch is unwritten.
func TestDrainFailsAfterCancellation(t *testing.T) {
	s := &session{batcher: batcher{isBatchOpen: true}}
	s.taskGroup = newTaskGroup(t.Context())
	s.cancel(errRestart)
	if err := s.drainJobs(); !errors.Is(err, errRestart) {
		t.Fatalf("drain: expected %v, actual %v", errRestart, err)
	}
}
