package apply

import (
	"errors"
	"testing"
)

// A directly applied entry commits the position of all entries before it, so drainBatches must not
// succeed while the open batch is unwritten.
func TestDrainFailsAfterCancellation(t *testing.T) {
	group := newTaskGroup(t.Context())
	b := &batcher{executor: &executor{group: group}, records: &recordBuilder{hasChanges: true}}
	group.cancel(errRestart)
	if err := b.drainBatches(); !errors.Is(err, errRestart) {
		t.Fatalf("drainBatches: expected %v, actual %v", errRestart, err)
	}
}
