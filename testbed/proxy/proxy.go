// Package proxy is a TCP proxy that delays, silences and cuts the connections through it.
package proxy

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	chunkSize = 64 << 10
	// queueLength bounds the chunks in flight in one direction of one connection, to 16 MiB.
	queueLength = 256
)

// Direction is a set of the two directions of a connection.
type Direction int

// The directions.
const (
	ToServer Direction = 1 << iota
	ToClient
	BothDirections = ToServer | ToClient
)

// Proxy forwards the connections that it accepts to one address. Its methods are safe for
// concurrent use.
type Proxy struct {
	listener      net.Listener
	targetAddress string
	delay         atomic.Int64 // nanoseconds in each direction
	goroutines    sync.WaitGroup

	mutex       sync.Mutex
	changed     *sync.Cond // signals a change of silenced or links
	silenced    Direction
	isRejecting bool
	links       map[*link]struct{}
}

// link is a proxied connection.
type link struct{ client, server net.Conn }

// chunk is data in flight.
type chunk struct {
	data     []byte
	readTime time.Time
}

// Start listens on a free loopback port and forwards to targetAddress.
func Start(targetAddress string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{listener: listener, targetAddress: targetAddress, links: map[*link]struct{}{}}
	p.changed = sync.NewCond(&p.mutex)
	p.goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.serve(client) })
		}
	})
	return p, nil
}

// GetAddress returns the address to which clients connect.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// GetPort returns the port to which clients connect.
func (p *Proxy) GetPort() int { return p.listener.Addr().(*net.TCPAddr).Port }

// SetRoundTripTime delays each direction by half of roundTripTime.
func (p *Proxy) SetRoundTripTime(roundTripTime time.Duration) {
	p.delay.Store(int64(roundTripTime / 2))
}

// Silence withholds all data and closes in the given directions until Heal, on new connections too.
func (p *Proxy) Silence(direction Direction) {
	p.update(func() { p.silenced = direction })
}

// Cut closes the current connections and discards their data in flight.
func (p *Proxy) Cut() { p.update(p.closeLinks) }

// Reject cuts the current connections, and closes new ones until Heal.
func (p *Proxy) Reject() {
	p.update(func() {
		p.isRejecting = true
		p.closeLinks()
	})
}

// Heal ends Silence and Reject. Withheld data is delivered.
func (p *Proxy) Heal() {
	p.update(func() {
		p.silenced = 0
		p.isRejecting = false
	})
}

// Close stops the proxy and closes its connections.
func (p *Proxy) Close() error {
	err := p.listener.Close()
	p.Reject()
	p.goroutines.Wait()
	return err
}

// update calls change with the mutex held.
func (p *Proxy) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.changed.Broadcast()
}

func (p *Proxy) closeLinks() {
	for l := range p.links {
		p.closeLink(l)
	}
}

func (p *Proxy) closeLink(l *link) {
	_ = l.client.Close()
	_ = l.server.Close()
	delete(p.links, l)
}

func (p *Proxy) serve(client net.Conn) {
	server, err := net.Dial("tcp", p.targetAddress)
	if err != nil {
		_ = client.Close()
		return
	}
	l := &link{client: client, server: server}
	p.update(func() {
		p.links[l] = struct{}{}
		if p.isRejecting {
			p.closeLink(l)
		}
	})
	var directions sync.WaitGroup
	directions.Go(func() { p.forward(l, ToServer, client, server) })
	directions.Go(func() { p.forward(l, ToClient, server, client) })
	directions.Wait()
	p.update(func() { p.closeLink(l) })
}

// forward copies one direction until the source ends or the destination fails.
func (p *Proxy) forward(l *link, direction Direction, source, destination net.Conn) {
	queue := make(chan chunk, queueLength)
	go readChunks(source, queue)
	for next := range queue {
		sleepUntil(next.readTime.Add(time.Duration(p.delay.Load())))
		p.waitWhileSilenced(l, direction)
		if _, err := destination.Write(next.data); err != nil {
			p.waitWhileSilenced(l, BothDirections)
			_ = source.Close() // ends readChunks
		}
	}
	p.waitWhileSilenced(l, direction)
	_ = destination.(*net.TCPConn).CloseWrite()
}

func readChunks(source net.Conn, queue chan<- chunk) {
	defer close(queue)
	buffer := make([]byte, chunkSize)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		queue <- chunk{data: append([]byte(nil), buffer[:length]...), readTime: time.Now()}
	}
}

// waitWhileSilenced also returns when the link is closed.
func (p *Proxy) waitWhileSilenced(l *link, direction Direction) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.silenced&direction != 0 {
		if _, isOpen := p.links[l]; !isOpen {
			return
		}
		p.changed.Wait()
	}
}

// sleepUntil uses nanosleep, because an idle Go runtime rounds time.Sleep up to a millisecond.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		duration := unix.NsecToTimespec(remaining.Nanoseconds())
		_ = unix.Nanosleep(&duration, nil) // the loop resumes after EINTR
	}
}
