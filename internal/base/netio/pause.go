package netio

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"pgfanout/internal/base/task"
)

// pausedLowWaterMark is the number of received bytes below which a paused socket signals no event.
const pausedLowWaterMark = 128 << 10

// PauseReceiving sleeps for duration while data accumulates in the socket of conn. After a plain sleep
// the runtime's poller would still wake a thread for each packet. No read may be in progress.
func PauseReceiving(ctx context.Context, conn net.Conn, duration time.Duration) error {
	if err := setLowWaterMark(conn, pausedLowWaterMark); err != nil {
		return err
	}
	sleepErr := task.Sleep(ctx, duration)
	return cmp.Or(sleepErr, setLowWaterMark(conn, 1))
}

// setLowWaterMark sets SO_RCVLOWAT if conn is a TCP connection, with or without TLS.
func setLowWaterMark(conn net.Conn, size int) error {
	err := controlSocket(conn, func(descriptor int) error {
		return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, size)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// controlSocket calls control with the file descriptor of a TCP connection, with or without TLS. For
// any other connection it returns errors.ErrUnsupported.
func controlSocket(conn net.Conn, control func(descriptor int) error) error {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return controlSocket(wrapper.NetConn(), control)
	}
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return errors.ErrUnsupported
	}
	rawConn, err := tcpConn.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	err = rawConn.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return cmp.Or(err, controlErr)
}
