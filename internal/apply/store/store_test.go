package store

import (
	"errors"
	"testing"

	"pgfanout/internal/testbed/pgserver"
)

// A session opens connections lazily, and may not have noticed that its state is outdated.
func TestJoinFailsAfterSessionIsFenced(t *testing.T) {
	server, ctx := pgserver.StartForTest(t, pgserver.Options{}), t.Context()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	applier, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	requireNoError(err)
	epoch, err := applier.ClaimEpoch(ctx)
	requireNoError(err)
	requireNoError(applier.StartSession(ctx, epoch))
	requireNoError(applier.Join(ctx, server.ConnectForTest(t, "postgres"), epoch))

	operator, err := Open(ctx, server.ConnectForTest(t, "postgres"), "copy")
	requireNoError(err)
	requireNoError(operator.Fence(ctx, 0))
	requireNoError(operator.Unfence(ctx))
	if err := applier.Join(ctx, server.ConnectForTest(t, "postgres"), epoch); !errors.Is(err, errSessionEnded) {
		t.Fatalf("Join after Fence: expected %v, actual %v", errSessionEnded, err)
	}
}
