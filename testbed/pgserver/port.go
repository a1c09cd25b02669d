package pgserver

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// The ports lie below the usual ephemeral ranges, so that no outgoing connection takes one while its
// server restarts.
const (
	firstPort = 9000
	portCount = 7000
)

// Port is a TCP port that no other caller of ReservePort, in any process, receives until Release
// or the exit of this process. The lock is the UDP port with the same number.
type Port struct {
	Number int
	lock   net.PacketConn
}

// ReservePort reserves a TCP port that is free on the loopback interface.
func ReservePort() (*Port, error) {
	var err error
	for range 1000 {
		port := &Port{Number: firstPort + rand.IntN(portCount)}
		port.lock, err = net.ListenPacket("udp4", port.GetAddress())
		if err != nil {
			continue
		}
		if err = checkBindable(port.Number); err != nil {
			port.Release()
			continue
		}
		return port, nil
	}
	return nil, fmt.Errorf("reserve a loopback port: %w", err)
}

// checkBindable binds a TCP socket without listening. A child that is forked meanwhile keeps the
// socket until it executes its program, and only a listening one would block the server's bind.
func checkBindable(number int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: number, Addr: [4]byte{127, 0, 0, 1}})
}

// GetAddress returns the loopback host and the port.
func (p *Port) GetAddress() string { return fmt.Sprintf("127.0.0.1:%d", p.Number) }

// Release ends the reservation.
func (p *Port) Release() { _ = p.lock.Close() }
