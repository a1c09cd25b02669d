// Package isolation runs a task in a process that it shares with others, and can end that task as a kill ends a process.
//
// Go cannot stop a goroutine, and after a panic nothing of a task's state is reliable: a mutex may stay locked, and a
// goroutine that returned would look successful to the one that waits for it. An abandoned task is therefore cut off:
// its context ends, its sockets are closed, it can open no other, and the goroutine that has panicked blocks forever.
// To its peers this equals a crash. The memory of the goroutines that remain blocked is not freed.
//
// The task is identified by a value of its context. Each of its goroutines must defer ContainPanic, and each of its
// connections must pass AdoptSocket. Without such a context, both functions do nothing.
package isolation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"
)

// ErrAbandoned is wrapped by the error of a task that has panicked, or has not stopped.
var ErrAbandoned = errors.New("the task is abandoned")

type domainKey struct{}

// domain holds the resources of one task.
type domain struct {
	cancel context.CancelFunc
	result chan error // takes the first result

	mutex       sync.Mutex // guards the fields below
	sockets     []net.Conn
	isAbandoned bool
}

// Run returns the result of task. It abandons task at a panic, and stopTimeout after the end of ctx.
func Run(ctx context.Context, stopTimeout time.Duration, task func(context.Context) error) error {
	d := &domain{result: make(chan error, 1)}
	ctx, d.cancel = context.WithCancel(context.WithValue(ctx, domainKey{}, d))
	defer d.closeSockets()
	go func() {
		defer ContainPanic(ctx)
		err := task(ctx)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.isAbandoned {
			d.isAbandoned = true
			d.result <- err
		}
	}()
	select {
	case err := <-d.result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-d.result:
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("%w: it has not stopped within %s", ErrAbandoned, stopTimeout)
	}
}

// ContainPanic must be deferred directly. At a panic it abandons the task of ctx, and never returns.
func ContainPanic(ctx context.Context) {
	d, isIsolated := ctx.Value(domainKey{}).(*domain)
	if !isIsolated {
		return
	}
	value := recover()
	if value == nil {
		return
	}
	if isFirst := d.closeSockets(); isFirst {
		d.result <- fmt.Errorf("%w: panic: %v\n%s", ErrAbandoned, value, debug.Stack())
	}
	select {}
}

// closeSockets also ends the task's context, and refuses later sockets and results.
func (d *domain) closeSockets() (isFirst bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isFirst, d.isAbandoned = !d.isAbandoned, true
	for _, socket := range d.sockets {
		_ = socket.Close() // the task may have closed it
	}
	d.sockets = nil
	d.cancel()
	return isFirst
}

// AdoptSocket takes the result of a net.Dialer, and returns it unless the task of ctx has ended.
func AdoptSocket(ctx context.Context, socket net.Conn, dialErr error) (net.Conn, error) {
	d, isIsolated := ctx.Value(domainKey{}).(*domain)
	if !isIsolated || dialErr != nil {
		return socket, dialErr
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isAbandoned {
		return nil, errors.Join(ErrAbandoned, socket.Close())
	}
	d.sockets = append(slices.DeleteFunc(d.sockets, isClosed), socket)
	return socket, nil
}

func isClosed(socket net.Conn) bool {
	raw, err := socket.(syscall.Conn).SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
