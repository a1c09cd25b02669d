package gate

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/publisher"
)

const (
	// minPollInterval is the least time between two queries. It bounds both the added latency and the host's load.
	minPollInterval = 2 * time.Millisecond
	// idlePollInterval applies while no WAL is withheld, and after an error.
	idlePollInterval = 250 * time.Millisecond
	pollTimeout      = 3 * time.Second
)

// pollResult is the last poll of a host. The fields other than err are zero after an error.
type pollResult struct {
	err       error
	quorumLSN pg.LSN                       // of the primary
	slots     []publisher.SynchronizedSlot // of the primary
	position  pg.Position                  // of a standby
}

// poller queries one host on its own goroutine, so that a silent host delays no other.
type poller struct {
	session  *Session
	index    int // in publisher.dsn
	host     *publisher.Host
	requests chan struct{}
	conn     *pgx.Conn              // to the primary; nil until one of its settings names a standby
	reader   *publisher.FlushReader // of a standby; nil until it is a member
}

func newPoller(session *Session, index int, host *publisher.Host) *poller {
	return &poller{session: session, index: index, host: host, requests: make(chan struct{}, 1)}
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (p *poller) requestPoll() { sendSignal(p.requests) }

func (p *poller) run(ctx context.Context) {
	defer p.disconnect()
	s := p.session
	for {
		startedAt := time.Now()
		result, interval := p.pollHost(ctx), minPollInterval
		if result.err != nil {
			p.disconnect()
			result, interval = pollResult{err: result.err}, idlePollInterval
		}
		s.gate.mutex.Lock()
		s.results[p.index] = result
		s.updateRequirements()
		s.gate.mutex.Unlock()
		sendSignal(s.polled)
		if task.Sleep(ctx, interval-time.Since(startedAt)) != nil {
			return
		}
		select {
		case <-p.requests:
		case <-time.After(idlePollInterval - interval):
		case <-ctx.Done():
			return
		}
	}
}

func (p *poller) pollHost(ctx context.Context) (result pollResult) {
	s := p.session
	s.gate.mutex.Lock()
	status := s.current.Status
	isMember := slices.ContainsFunc(s.members.members, func(current member) bool { return current.index == p.index })
	s.gate.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	switch {
	case isMember:
		if p.reader == nil {
			p.reader, result.err = p.host.ConnectFlushReader(ctx)
		}
		if result.err == nil {
			result.position, result.err = p.reader.ReadPosition(ctx)
		}
	case p.index == s.primaryIndex && status.SynchronousStandbyNames+status.SynchronizedSlotNames != "":
		if p.conn == nil {
			p.conn, result.err = p.host.Connect(ctx, nil)
		}
		if result.err == nil && status.SynchronousStandbyNames != "" {
			result.quorumLSN, result.err = publisher.ReadQuorumLSN(ctx, p.conn)
		}
		if result.err == nil && status.SynchronizedSlotNames != "" {
			result.slots, result.err = publisher.ListSynchronizedSlots(ctx, p.conn)
		}
	default:
		p.disconnect()
	}
	return result
}

func (p *poller) disconnect() {
	if p.conn != nil {
		sqlconn.Close(p.conn)
	}
	if p.reader != nil {
		p.reader.Close()
	}
	p.conn, p.reader = nil, nil
}
