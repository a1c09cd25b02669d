package apply

import (
	"context"
	"sync"
)

// taskGroup is the goroutines of one session.
type taskGroup struct {
	ctx    context.Context // ends with the session
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
}

func newTaskGroup(parent context.Context) *taskGroup {
	ctx, cancel := context.WithCancelCause(parent)
	return &taskGroup{ctx: ctx, cancel: cancel}
}

// startTask runs a goroutine whose error ends the session.
func (g *taskGroup) startTask(task func() error) {
	g.tasks.Go(func() {
		if err := task(); err != nil {
			g.cancel(err)
		}
	})
}

// waitUntilClosed waits until a channel is closed or the session ends.
func (g *taskGroup) waitUntilClosed(done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-g.ctx.Done():
		return context.Cause(g.ctx)
	}
}

// sendValue passes a value to a channel, unless ctx ends first.
func sendValue[T any](ctx context.Context, values chan<- T, value T) {
	select {
	case values <- value:
	case <-ctx.Done():
	}
}
