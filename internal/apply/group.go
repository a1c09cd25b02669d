package apply

import "time"

// groupTimeout is how long the transactions of a group wait for one whose rows are not yet written.
const groupTimeout = 2 * time.Millisecond

// prepareGroup is a set of transactions whose PREPARE statements are sent together, once all rows are
// written, so that they share one flush. prepareLanes.mutex guards it.
type prepareGroup struct {
	writingCount int
	written      []*prepare
}

// prepareEnd is the PREPARE statement of a transaction in a group.
type prepareEnd struct{ *prepare }

func (prepareEnd) queue(_ *session, l *lane) error {
	l.writer.Conn.QueueUnnamed()
	return nil
}

func (p prepareEnd) finish(*session) { close(p.isFinished) }

func (s *session) addWritten(p *prepare) {
	pool, group := &s.prepareLanes, p.group
	pool.mutex.Lock()
	group.written = append(group.written, p)
	group.writingCount--
	isDue, isFirst := group.writingCount == 0 || pool.group != group, len(group.written) == 1
	pool.mutex.Unlock()
	if isDue {
		s.releaseGroup(group)
	} else if isFirst {
		time.AfterFunc(groupTimeout, func() { s.releaseGroup(group) })
	}
}

func (s *session) releaseGroup(group *prepareGroup) {
	pool := &s.prepareLanes
	pool.mutex.Lock()
	for _, p := range group.written {
		p.lane.add(s.ctx, []transaction{prepareEnd{p}})
		p.lane.isReserved = false
	}
	if group.written = nil; pool.group == group {
		pool.group = nil
	}
	pool.mutex.Unlock()
	s.startPrepares(nil)
}
