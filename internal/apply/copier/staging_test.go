package copier

import (
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/protocol"
)

// A failover of the subscriber can undo the deletion of a removed partition's staged rows.
func TestStagingWithScanOfRemovedPartitionIsNotFinished(t *testing.T) {
	table := &stagedTable{plan: &protocol.TablePlan{Scans: []protocol.Scan{{ID: 3}, {ID: 2}}}, staging: &store.Staging{Name: "staging", SnapshotID: 1}}
	stored := *table.staging
	if stored.ScanIDs = []protocol.ScanID{2}; !table.isStoredAs(&stored) {
		t.Error("expected a record with only planned scans to be accepted")
	}
	if stored.ScanIDs = []protocol.ScanID{1, 2}; table.isStoredAs(&stored) {
		t.Error("expected a record with the removed scan 1 to be rejected")
	}
}
