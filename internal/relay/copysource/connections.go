package copysource

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

// The copies of all relays share the publisher's spare connections: those that are free or that a copy has. The
// publisher is the only place that knows all of them, so each new connection counts them there.
const (
	// A copy starts, with one connection for its snapshot and one for ranges, while all copies have at most
	// 1/startShare of the spare connections. It gets more while they have at most 1/growthShare.
	startShare  = 2
	growthShare = 4
	// maxRangeCount limits the ranges that a relay reads at once, and so its memory.
	maxRangeCount = 24
	// recountInterval separates a refusal from the next connection of that copy.
	recountInterval = 250 * time.Millisecond
	// startTimeout is the time after which a copy that cannot start reports why.
	startTimeout = 6 * time.Second
)

var errNoSpareConnection = protocol.NewError(protocol.CodeCopyPostponed, "other copies use half of the connections that the publisher can spare")

// CopyResources is what the copies of a relay share.
type CopyResources struct {
	temporaryDirectory string
	// startQueue orders the copies that wait to start. countLock permits one connection that is not yet accepted.
	startQueue, countLock, ranges *semaphore.Weighted
	// lastRefusal is that of the copy with the fewest connections among those that were refused recently.
	lastRefusal atomic.Pointer[refusal]
}

// refusal records that a copy with connectionCount connections for ranges needs more.
type refusal struct {
	connectionCount int
	expiryTime      time.Time
}

// NewCopyResources returns resources that keep unnamed files in temporaryDirectory.
func NewCopyResources(temporaryDirectory string) *CopyResources {
	r := &CopyResources{
		temporaryDirectory: temporaryDirectory,
		startQueue:         semaphore.NewWeighted(1), countLock: semaphore.NewWeighted(1), ranges: semaphore.NewWeighted(maxRangeCount),
	}
	r.lastRefusal.Store(&refusal{})
	return r
}

// isRefusedBelow reports whether a copy with fewer than connectionCount connections was refused recently.
func (r *CopyResources) isRefusedBelow(connectionCount int) bool {
	last := r.lastRefusal.Load()
	return last.connectionCount < connectionCount && time.Now().Before(last.expiryTime)
}

// canStart and canGrow receive a usage that includes the new connection.
func canStart(usage publisher.ConnectionUsage) bool {
	return usage.CopyCount <= 1 || (usage.CopyCount+1)*startShare <= usage.CopyCount+usage.FreeCount
}

func canGrow(usage publisher.ConnectionUsage) bool {
	return usage.CopyCount*growthShare <= usage.CopyCount+usage.FreeCount
}

// connectionPool holds the connections on which one snapshot's ranges are read. It is safe for concurrent use.
type connectionPool struct {
	resources *CopyResources
	connect   func(context.Context) (*pgx.Conn, error)

	takeQueue     *semaphore.Weighted // guards nextCountTime
	nextCountTime time.Time

	idle      chan *pgx.Conn
	mutex     sync.Mutex
	openCount int
	isClosed  bool
}

func newConnectionPool(resources *CopyResources, connect func(context.Context) (*pgx.Conn, error)) *connectionPool {
	return &connectionPool{resources: resources, connect: connect, takeQueue: semaphore.NewWeighted(1), idle: make(chan *pgx.Conn, maxRangeCount)}
}

// startCopy returns the connection for the snapshot, and opens the first one for ranges.
func (p *connectionPool) startCopy(ctx context.Context) (*pgx.Conn, error) {
	waitCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if p.resources.startQueue.Acquire(waitCtx, 1) != nil {
		return nil, errNoSpareConnection
	}
	defer p.resources.startQueue.Release(1)
	conn, err := p.connectIf(ctx, canStart)
	for ; conn == nil && err == nil; conn, err = p.connectIf(ctx, canStart) {
		p.recordRefusal(0)
		if task.Sleep(waitCtx, recountInterval) != nil {
			return nil, errNoSpareConnection
		}
	}
	if err != nil {
		return nil, err
	}
	reader, err := p.connect(ctx)
	if err != nil {
		sqlconn.Close(conn)
		return nil, err
	}
	p.addOpenCount(1)
	p.idle <- reader
	return conn, nil
}

// connectIf returns nil if the budget has no room for the connection.
func (p *connectionPool) connectIf(ctx context.Context, hasRoom func(publisher.ConnectionUsage) bool) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	if err := p.resources.countLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.resources.countLock.Release(1)
	conn, err := p.connect(ctx)
	if err != nil {
		return nil, err
	}
	if usage, err := publisher.ReadConnectionUsage(ctx, conn); err != nil || !hasRoom(usage) {
		sqlconn.Close(conn)
		return nil, err
	}
	return conn, nil
}

func (p *connectionPool) recordRefusal(connectionCount int) {
	if !p.resources.isRefusedBelow(connectionCount) {
		p.resources.lastRefusal.Store(&refusal{connectionCount: connectionCount, expiryTime: time.Now().Add(2 * recountInterval)})
	}
}

// addOpenCount returns the new count.
func (p *connectionPool) addOpenCount(delta int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openCount += delta
	return p.openCount
}

// takeConnection returns an idle connection, or a new one if the budget has room, or else waits for either.
func (p *connectionPool) takeConnection(ctx context.Context) (conn *pgx.Conn, err error) {
	if err = p.takeQueue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.takeQueue.Release(1)
	for conn == nil && err == nil {
		var recount <-chan time.Time
		if len(p.idle) == 0 {
			recount = time.After(time.Until(p.nextCountTime))
		}
		select {
		case conn = <-p.idle:
		case <-recount:
			conn, err = p.addConnection(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return nil, err
	}
	if err = p.resources.ranges.Acquire(ctx, 1); err != nil {
		p.keepOrClose(conn)
		return nil, err
	}
	return conn, nil
}

// growTo opens connections until the pool has count, or the budget has no room. A later takeConnection reports any error.
func (p *connectionPool) growTo(ctx context.Context, count int) {
	for isGrowing := true; isGrowing && p.takeQueue.Acquire(ctx, 1) == nil; p.takeQueue.Release(1) {
		var conn *pgx.Conn
		if p.addOpenCount(0) < count && !time.Now().Before(p.nextCountTime) {
			conn, _ = p.addConnection(ctx)
		}
		if isGrowing = conn != nil && !p.resources.isRefusedBelow(count); conn != nil {
			p.keepOrClose(conn)
		}
	}
}

// addConnection returns nil if the pool must do with the connections that it has.
func (p *connectionPool) addConnection(ctx context.Context) (*pgx.Conn, error) {
	openCount := p.addOpenCount(0)
	conn, err := p.connectIf(ctx, func(usage publisher.ConnectionUsage) bool { return openCount == 0 || canGrow(usage) })
	switch {
	case conn != nil:
		p.addOpenCount(1)
	case err == nil || openCount > 0 && sqlconn.HasErrorCode(err, sqlconn.CodeTooManyConnections):
		p.recordRefusal(openCount)
		// One more connection is worth less to a copy that has many, and each count starts a backend.
		p.nextCountTime = time.Now().Add(time.Duration(openCount) * 2 * recountInterval)
		err = nil
	}
	return conn, err
}

func (p *connectionPool) returnConnection(conn *pgx.Conn) {
	p.resources.ranges.Release(1)
	p.keepOrClose(conn)
}

// keepOrClose closes a usable connection if a copy with at least two fewer can then open one.
func (p *connectionPool) keepOrClose(conn *pgx.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == cap(p.idle) || conn.IsClosed() || conn.PgConn().TxStatus() != 'I' || p.resources.isRefusedBelow(p.openCount-1) {
		p.openCount--
		sqlconn.Close(conn)
		return
	}
	p.idle <- conn
}

func (p *connectionPool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for {
		select {
		case conn := <-p.idle:
			sqlconn.Close(conn)
		default:
			return
		}
	}
}
