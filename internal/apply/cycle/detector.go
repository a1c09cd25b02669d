package cycle

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

const (
	sampleCount   = 1 << 14
	maxTableCount = 1 << 18
	// intervalCount is the number of intervals between the repetitions of a change from which its delay is computed.
	intervalCount = 3
	minDelay      = 100 * time.Millisecond
	maxDelay      = 2 * time.Second
	// flushPeriod is the default wal_writer_delay. A built-in subscription commits asynchronously, and only flushed WAL is sent.
	flushPeriod = 200 * time.Millisecond
	// maxPauseFactor limits the delays of a cascade without a cycle to 0.1% of the time.
	maxPauseFactor = 1024

	// The mean of the two factors is 1. Without a cycle, a probe therefore reaches requiredEvidence with a
	// probability of at most its inverse (Ville's inequality), whatever the workload.
	matchFactor      = 1.8
	mismatchFactor   = 0.2
	requiredEvidence = 1e9
)

var hashSeed = maphash.MakeSeed()

// Detector finds a cycle by its effect: a change arrives again because the applier has applied it.
//
// An application may repeat a change too. To tell the two apart, a probe delays a random half of the repetitions
// of one change. In a cycle, the publisher commits the next repetition late exactly after those.
//
// It has no I/O or clock, and is safe for concurrent use. The zero value examines nothing until SetRoute.
type Detector struct {
	mutex    sync.Mutex
	route    Route
	cycleErr error

	// tableNames has the quoted names of the descriptors that were received on a route.
	tableNames map[schema.TableID]string
	header     entry.Header
	// entryHash represents the current entry: the probed change if it has that, and otherwise its lowest hash of a change.
	entryHash uint64
	samples   []sample // indexed by hash

	probe         *probe
	nextProbeTime time.Time
	pauseFactor   time.Duration
}

// sample is the history of one change.
type sample struct {
	hash            uint64
	commitTime      time.Time
	intervals       [intervalCount]time.Duration // the latest ones without a delay
	repetitionCount int
}

type probe struct {
	sample
	delay, totalDelay time.Duration // delay is that of the last repetition
	evidence          float64
}

// SetRoute returns the cycle that was found on route, if any. Another route discards all evidence.
func (d *Detector) SetRoute(route Route) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if route.id != d.route.id {
		d.cycleErr = nil
		d.header = entry.Header{}
		d.samples = nil
		d.probe = nil
		d.nextProbeTime = time.Time{}
		d.pauseFactor = 1
	}
	d.route = route
	return d.cycleErr
}

// ObserveMessages returns the time to wait before the messages of the stream are applied, or a cycle.
func (d *Detector) ObserveMessages(messages []byte, now time.Time) (delay time.Duration, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.route.id == 0 || d.cycleErr != nil {
		return 0, d.cycleErr
	}
	err = entry.ForEachMessage(messages, func(message entry.Message) error {
		switch kind := message.GetKind(); {
		case kind == entry.MessageBegin:
			d.entryHash = math.MaxUint64
			return entry.ParseBegin(message, &d.header)
		case kind == entry.MessageTable:
			return d.addTable(message)
		case d.header.Kind != entry.Commit && d.header.Kind != entry.Prepare:
		case (kind.IsRow() || kind == entry.MessageTruncate) && !d.isProbed(d.entryHash):
			if hash := maphash.Bytes(hashSeed, message); (hash < d.entryHash || d.isProbed(hash)) && d.canCirculate(message) {
				d.entryHash = hash
			}
		case kind == entry.MessageEnd && d.entryHash != math.MaxUint64:
			delay = max(delay, d.observeEntry(now))
		}
		return d.cycleErr
	})
	return delay, err
}

func (d *Detector) addTable(message entry.Message) error {
	table, err := entry.ParseTable(message)
	if err != nil {
		return err
	}
	if d.tableNames == nil || len(d.tableNames) >= maxTableCount {
		d.tableNames = map[schema.TableID]string{}
	}
	d.tableNames[table.ID] = table.Name.Quote()
	return nil
}

// canCirculate is false if the origins exclude a cycle for all tables of a change. A writer that awaits each
// repetition on the subscriber would otherwise look like one.
func (d *Detector) canCirculate(change entry.Message) bool {
	isCandidate := func(id schema.TableID) bool { return !d.route.isAcyclic[d.tableNames[id]] }
	if change.GetKind() == entry.MessageTruncate {
		truncate, err := entry.ParseTruncate(change)
		return err == nil && slices.ContainsFunc(truncate.Tables, isCandidate)
	}
	row, err := entry.ParseRow(change)
	return err == nil && isCandidate(row.Table)
}

func (d *Detector) isProbed(hash uint64) bool { return d.probe != nil && d.probe.hash == hash }

func (d *Detector) observeEntry(now time.Time) (delay time.Duration) {
	commitTime := d.header.Time.ToTime()
	switch {
	case d.probe == nil:
		found := d.recordSample(commitTime)
		if found.repetitionCount < intervalCount || found.getJitter() > maxDelay/2 || now.Before(d.nextProbeTime) {
			return 0
		}
		d.probe = &probe{sample: *found, evidence: 1}
		*found = sample{}
	case d.isProbed(d.entryHash):
		d.probe.recordRepetition(commitTime)
	case commitTime.Sub(d.probe.commitTime) > 2*(slices.Max(d.probe.intervals[:])+maxDelay):
		d.probe.evidence = 0
	default:
		return 0
	}
	switch {
	case d.probe.evidence < 1:
		d.nextProbeTime = now.Add(d.probe.totalDelay * d.pauseFactor)
		d.pauseFactor = min(2*d.pauseFactor, maxPauseFactor)
		d.probe = nil
	case d.probe.evidence >= requiredEvidence:
		d.cycleErr = failure.New(failure.CodeReplicationCycle, "replication cycle: the transaction at %s repeats a change that this subscriber has applied, "+
			"so check the publisher's rows for repeated changes; if the applier stays blocked after the cycle has ended, restart it", d.header.LSN).WithLSN(d.header.LSN)
	default:
		return d.probe.drawDelay()
	}
	return 0
}

func (d *Detector) recordSample(commitTime time.Time) *sample {
	if d.samples == nil {
		d.samples = make([]sample, sampleCount)
	}
	found := &d.samples[d.entryHash%sampleCount]
	if found.hash != d.entryHash {
		*found = sample{hash: d.entryHash}
	} else if commitTime.After(found.commitTime) { // a new session may receive an entry again
		found.addInterval(commitTime.Sub(found.commitTime))
	}
	found.commitTime = commitTime
	return found
}

func (s *sample) addInterval(interval time.Duration) {
	s.intervals[s.repetitionCount%intervalCount] = interval
	s.repetitionCount++
}

func (s *sample) getJitter() time.Duration {
	return slices.Max(s.intervals[:]) - slices.Min(s.intervals[:])
}

// computeDelay returns a delay that neither jitter nor a periodic flush can hide.
func (s *sample) computeDelay() time.Duration {
	noise := max(s.getJitter(), min(slices.Min(s.intervals[:]), flushPeriod))
	return min(max(3*noise, minDelay), maxDelay)
}

func (p *probe) drawDelay() time.Duration {
	p.delay = p.computeDelay() * rand.N[time.Duration](2)
	p.totalDelay += p.delay
	return p.delay
}

func (p *probe) recordRepetition(commitTime time.Time) {
	interval := commitTime.Sub(p.commitTime)
	p.commitTime = commitTime
	if isLate := interval > slices.Min(p.intervals[:])+p.computeDelay()*2/3; isLate == (p.delay > 0) {
		p.evidence *= matchFactor
	} else {
		p.evidence *= mismatchFactor
	}
	if p.delay == 0 {
		p.addInterval(interval)
	}
}
