package pgserver

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestReservedPortIsFreeWhileProcessesStart(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run()
			}
		})
	}
	for range 1000 {
		port, err := ReservePort()
		if err != nil {
			t.Fatal(err)
		}
		listener, err := net.Listen("tcp4", port.GetAddress())
		if err != nil {
			t.Fatal(err)
		}
		_ = listener.Close()
		// A child may inherit this listener, so the port stays reserved until all have exited.
		t.Cleanup(port.Release)
	}
}
