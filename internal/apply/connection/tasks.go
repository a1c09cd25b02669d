package connection

import (
	"context"
	"sync"

	"pgfanout/internal/base/isolation"
)

// TaskGroup is the goroutines of one session, or those that outlast an applier's sessions.
type TaskGroup struct {
	Ctx    context.Context // ends with the session
	Cancel context.CancelCauseFunc
	Tasks  sync.WaitGroup
}

func NewTaskGroup(parent context.Context) *TaskGroup {
	ctx, cancel := context.WithCancelCause(parent)
	return &TaskGroup{Ctx: ctx, Cancel: cancel}
}

// StartGoroutine runs a goroutine that cannot fail.
func (g *TaskGroup) StartGoroutine(run func()) {
	g.Tasks.Go(func() {
		defer isolation.ContainPanic(g.Ctx)
		run()
	})
}

// StartTask runs a goroutine whose error ends the session.
func (g *TaskGroup) StartTask(task func() error) {
	g.StartGoroutine(func() {
		if err := task(); err != nil {
			g.Cancel(err)
		}
	})
}

// WaitUntilClosed waits until a channel is closed or the session ends.
func (g *TaskGroup) WaitUntilClosed(done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-g.Ctx.Done():
		return context.Cause(g.Ctx)
	}
}

// SendValue passes a value to a channel, unless ctx ends first.
func SendValue[T any](ctx context.Context, values chan<- T, value T) {
	select {
	case values <- value:
	case <-ctx.Done():
	}
}
