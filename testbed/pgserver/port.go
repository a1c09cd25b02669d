package pgserver

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
)

// The ports lie below Linux's ephemeral range, so that no outgoing connection takes one while its
// server restarts.
const (
	firstPort = 12000
	portCount = 20000
)

// Port is a TCP port that no other caller of ReservePort, in any process, receives until Release
// or the exit of this process. The lock is the UDP port with the same number.
type Port struct {
	Number int
	lock   net.PacketConn
}

// ReservePort reserves a TCP port that is free on the loopback interface.
func ReservePort() (*Port, error) {
	// A child that is forked meanwhile would keep the listener open until it executes its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	var err error
	for range 1000 {
		port := &Port{Number: firstPort + rand.IntN(portCount)}
		if port.lock, err = net.ListenPacket("udp4", port.GetAddress()); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp4", port.GetAddress()); err != nil {
			port.Release()
			continue
		}
		return port, listener.Close()
	}
	return nil, fmt.Errorf("reserve a loopback port: %w", err)
}

// GetAddress returns the loopback host and the port.
func (p *Port) GetAddress() string { return fmt.Sprintf("127.0.0.1:%d", p.Number) }

// Release ends the reservation.
func (p *Port) Release() { _ = p.lock.Close() }
