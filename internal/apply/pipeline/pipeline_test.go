package pipeline_test

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"testing"

	"pgfanout/internal/apply/pipeline"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestReceiverExitsWithUnawaitedResults(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	source, err := server.Connect(t.Context(), "postgres")
	topology.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	conn, err := pipeline.New(ctx, source.PgConn())
	topology.RequireNoError(t, err)
	for range 100 {
		conn.QueueMark()
	}
	conn.SendSync()
	waitForStacks := func(isExpected func(stacks string) bool) {
		topology.RequireNoError(t, topology.WaitUntil(t.Context(), func(context.Context) error {
			buffer := make([]byte, 1<<20)
			if stacks := string(buffer[:runtime.Stack(buffer, true)]); !isExpected(stacks) {
				return errors.New(stacks)
			}
			return nil
		}))
	}
	const receiver = "]:\npgfanout/internal/apply/pipeline.(*Conn).receive("
	waitForStacks(func(stacks string) bool { return strings.Contains(stacks, receiver) })
	cancel()
	waitForStacks(func(stacks string) bool { return !strings.Contains(stacks, "pipeline.(*Conn).receive(") })
}
