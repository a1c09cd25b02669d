package router

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"pgfanout/internal/changelog"
	"pgfanout/internal/publication"
)

const (
	// maxScannedBlockCount limits the decoded blocks of all Scanners of the process, each of which has at most 320 KiB.
	maxScannedBlockCount = 128
	maxWindowSize        = maxScannedBlockCount / 4
	// A Scanner stops after a run of denseBlockCount blocks of which it has selected more than half. The stream's own reader
	// then reads pauseReadCount results, so a stream that needs most rows scans few blocks in vain.
	denseBlockCount = 4
	pauseReadCount  = 256
)

var (
	scanBudget = semaphore.NewWeighted(maxScannedBlockCount)
	scanPool   = sync.Pool{New: func() any { return &blockScan{done: make(chan struct{}, 1)} }}
)

// Scanner selects the entries of a backlog for one filter. It decompresses and searches the next blocks on several cores,
// with the interests that the filter had when each search began. It is not safe for concurrent use.
type Scanner struct {
	interestCache
	selectors           selectorSet
	remainingPauseCount int
}

// blockScan is the work of one goroutine.
type blockScan struct {
	selection
	block    changelog.StoredBlock
	version  int // of the interests
	messages []byte
	err      error
	done     chan struct{}
}

// NewScanner returns a Scanner that holds no resource between calls.
func NewScanner(filter *publication.Filter) *Scanner {
	return &Scanner{interestCache: newInterestCache(filter)}
}

// ReadBlocks advances reader over the blocks that it can scan, which may be none. It passes their selected messages to process,
// which must pass them to the filter before it returns. onBlockEnd follows each block.
func (s *Scanner) ReadBlocks(ctx context.Context, reader *changelog.Reader, process func(messages []byte) error, onBlockEnd func() error) error {
	if s.remainingPauseCount > 0 {
		s.remainingPauseCount--
		return nil
	}
	blocks := reader.ListBlocks()
	if blocks == nil {
		return nil
	}
	defer blocks.Close()
	var window []*blockScan
	defer func() {
		for _, scan := range window {
			<-scan.done
			scan.release()
		}
	}()
	// The window grows only while the stream waits for it, so one that waits for its subscriber retains few blocks.
	windowSize, denseCount := 1, 0
	for hasBlocks := true; ctx.Err() == nil; {
		for hasBlocks && len(window) < windowSize && scanBudget.TryAcquire(1) {
			scan := scanPool.Get().(*blockScan)
			if scan.block, hasBlocks = blocks.Next(); !hasBlocks {
				scan.release()
				break
			}
			scan.version = s.version
			window = append(window, scan)
			go scan.run(s.selectors)
		}
		if len(window) == 0 {
			return nil
		}
		scan := window[0]
		if window = window[1:]; len(scan.done) == 0 {
			windowSize = min(windowSize+1, 2*runtime.GOMAXPROCS(0), maxWindowSize)
		}
		if <-scan.done; scan.err != nil {
			scan.release()
			return nil // the reader reports the error
		}
		reader.SkipBlock(scan.block)
		isDense, err := s.processBlock(scan, process)
		if scan.release(); err == nil {
			err = onBlockEnd()
		}
		if denseCount++; !isDense {
			denseCount = 0
		}
		if err != nil || denseCount >= denseBlockCount {
			s.remainingPauseCount = pauseReadCount
			return err
		}
	}
	return ctx.Err()
}

func (b *blockScan) run(selectors selectorSet) {
	if b.messages, b.err = b.block.Decode(b.messages); b.err == nil {
		b.selectEntries(b.messages, 0, selectors)
	}
	b.done <- struct{}{}
}

func (b *blockScan) release() {
	b.block = changelog.StoredBlock{}
	scanPool.Put(b)
	scanBudget.Release(1)
}

// processBlock selects the remaining entries again whenever the interests have changed. isDense reports that known
// interests have selected most of the block.
func (s *Scanner) processBlock(scan *blockScan, process func([]byte) error) (isDense bool, _ error) {
	offset, selectedSize := 0, 0
	for index := 0; index < len(scan.spans); index++ {
		if s.dropOutdated() {
			s.selectors = nil
		}
		if scan.version != s.version {
			scan.version, index = s.version, 0
			scan.selectEntries(scan.messages, offset, s.selectors)
		}
		next := scan.spans[index]
		if err := process(scan.messages[next.start:next.end]); err != nil {
			return false, err
		}
		offset, selectedSize = next.end, selectedSize+next.end-next.start
	}
	if s.dropOutdated() {
		s.selectors = nil
	}
	hasLearned := false
	if !s.filter.IsInEntry() {
		for _, key := range scan.unknownKeys {
			s.getInterest(key)
			_, isKnown := s.interests[key]
			hasLearned = hasLearned || isKnown
		}
	}
	if len(s.interests) != len(s.selectors) {
		s.selectors = newSelectorSet(s.interests)
	}
	return !hasLearned && selectedSize > len(scan.messages)/2, nil
}
