package regress

import (
	"testing"
	"time"

	"pgfanout/testbed/pgserver"
)

func TestRunComparesSuite(t *testing.T) {
	pgserver.AcquirePermit(t)
	actual, err := Run(t.Context(), Options{SuiteDirectory: "testdata", MeanKillInterval: 200 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if expected := (Result{TestCount: 1, KillCount: actual.KillCount, TransactionCount: 2, ChangeCount: 3}); actual != expected {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}
