package topology

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

func requireFragments(t *testing.T, err error, fragments ...string) {
	t.Helper()
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("expected a timeout, actual %v", err)
	}
	for _, expected := range fragments {
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("expected %q in:\n%v", expected, err)
		}
	}
}

func TestTimeoutsReportGoroutines(t *testing.T) {
	t.Parallel()
	top := StartForTest(t, Options{
		Schema: "CREATE TABLE item (id int PRIMARY KEY)", PublisherSQL: "CREATE PUBLICATION everything FOR TABLE item",
		Subscriptions: []Subscription{{Name: "copy", Publications: []string{"everything"}}},
	})
	top.Subscribers[0].Applier.Pause()
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := top.RunCommand(ctx, "wait", "--timeout", "1h")
	requireFragments(t, err, "pgfanout/internal/cli.")
	requireFragments(t, top.CloseWithError(ctx.Err()),
		"START_REPLICATION", "goroutines of apply-copy (state T)", "pgfanout/internal/apply.Run", "pgfanout/internal/relay.Run")
}
