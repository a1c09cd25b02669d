package changelog

import (
	"fmt"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// maxUnwrittenBlockCount, times Options.BlockSize, is the size of the sealed and unwritten messages
// above which Append waits for the disk. One message may exceed it.
const maxUnwrittenBlockCount = 32

// appendMode tells what happens to the messages of the current entry.
type appendMode uint8

const (
	modeBetweenEntries appendMode = iota
	modeStoring
	modeDropping
	modeHeartbeat
)

// appender is the state of Append, which works without Log.mutex and then publishes its result.
type appender struct {
	log       *Log
	blockSize int

	mutex sync.Mutex // guards the fields below

	mode      appendMode
	header    entry.Header // of the current entry
	end       pg.Position
	endState  *schema.State
	heartbeat []byte // the last entry, if it is a heartbeat
	tracker   definitionTracker
	lastLSN   pg.LSN // EndLSN of the last entry that began in a block

	block    *tailBlock // the open block
	messages []byte     // of block
	complete blockPart  // the messages of block up to its last End message
	flags    blockFlags // of the messages after complete
	// entryEndBlock holds the last End message, unless that is synced.
	entryEndBlock *tailBlock
}

// Append adds whole messages, which may start or end inside an entry, and makes them visible to
// readers. It copies them, and drops every entry that does not end above the log's end, except a
// heartbeat at the end. It waits only if the disk is far behind, or for a large row to be written.
//
// After an error, such as a full disk, Append and Sync fail until the log is closed and opened
// again. Readers and DeleteBefore continue to work.
func (l *Log) Append(messages []byte) error {
	l.appender.mutex.Lock()
	defer l.appender.mutex.Unlock()
	if err := l.waitForWriter(); err != nil {
		return err
	}
	if err := l.appender.appendMessages(messages); err != nil {
		return l.recordFailure(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appender.publishAppended()
	return nil
}

func (l *Log) waitForWriter() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil && l.tail.unwrittenSize > maxUnwrittenBlockCount*int64(l.options.BlockSize) {
		l.blocksChanged.Wait()
	}
	return l.err
}

func (a *appender) appendMessages(messages []byte) error {
	for len(messages) > 0 {
		if size := a.appendPlainEntries(messages); size > 0 {
			messages = messages[size:]
			continue
		}
		message, rest, err := entry.CutMessage(messages)
		if err == nil {
			err = a.appendMessage(message)
		}
		if err != nil {
			return err
		}
		messages = rest
	}
	return nil
}

// appendPlainEntries stores the whole entries at the start of messages with one copy, and returns their
// size. It stops before any entry that appendMessage would do more with than store in the open block.
func (a *appender) appendPlainEntries(messages []byte) (size int) {
	if a.mode != modeBetweenEntries || a.heartbeat != nil {
		return 0
	}
	messages = messages[:min(len(messages), cap(a.messages)-len(a.messages))]
	for len(a.messages)+size < a.blockSize {
		entrySize := measurePlainEntry(messages[size:], &a.header)
		if entrySize == 0 || a.header.EndLSN <= a.end.LSN {
			break
		}
		size = size + entrySize
		a.end.Timeline = a.header.Timeline
		a.end.LSN = a.header.EndLSN
	}
	if size > 0 {
		a.messages = append(a.messages, messages[:size]...)
		a.lastLSN = a.end.LSN
		a.markEntryEnd()
		a.sealFullBlock()
	}
	return size
}

// measurePlainEntry returns the size and header of the entry at the start of messages. The size is 0 if
// the entry is incomplete, malformed or a heartbeat, or has a definition.
func measurePlainEntry(messages []byte, header *entry.Header) int {
	message, rest, err := entry.CutMessage(messages)
	if err != nil || message.GetKind() != entry.MessageBegin || entry.ParseBegin(message, header) != nil || header.Kind == entry.Heartbeat {
		return 0
	}
	for {
		if message, rest, err = entry.CutMessage(rest); err != nil {
			return 0
		}
		switch message.GetKind() {
		case entry.MessageEnd:
			return len(messages) - len(rest)
		case entry.MessageBegin, entry.MessageSchema, entry.MessageTable, entry.MessageRowBlock:
			return 0
		default:
		}
	}
}

func (a *appender) appendMessage(message entry.Message) error {
	kind := message.GetKind()
	if (kind == entry.MessageBegin) != (a.mode == modeBetweenEntries) ||
		(a.mode == modeHeartbeat && kind != entry.MessageEnd) || len(message) > maxMessageSize {
		return fmt.Errorf("unexpected message of kind %q and length %d after LSN %s", kind, len(message), a.end.LSN)
	}
	switch {
	case kind == entry.MessageBegin:
		return a.beginEntry(message)
	case kind == entry.MessageEnd:
		a.endEntry(message)
	case a.mode == modeStoring && len(message) >= a.log.getMinLargeSize() && kind != entry.MessageSchema && kind != entry.MessageTable:
		return a.storeLargeMessage(message)
	case a.mode == modeStoring:
		a.storeMessages(message)
		if kind == entry.MessageSchema || kind == entry.MessageTable {
			a.flags |= flagDefinitions
			return a.tracker.observeMessage(message)
		}
		if kind == entry.MessageRowBlock {
			a.flags |= flagRowBlocks
		}
	}
	return nil
}

func (a *appender) beginEntry(message entry.Message) error {
	if err := entry.ParseBegin(message, &a.header); err != nil {
		return err
	}
	switch {
	case a.header.Kind == entry.Heartbeat && a.header.EndLSN >= a.end.LSN:
		a.mode = modeHeartbeat
		a.header.GID = ""
	case a.header.EndLSN <= a.end.LSN:
		a.mode = modeDropping
	default:
		a.storeHeartbeat()
		a.storeMessages(message)
		a.mode = modeStoring
		a.lastLSN = a.header.EndLSN
	}
	return nil
}

// storeHeartbeat moves the latest heartbeat, if there is one, into the open block.
func (a *appender) storeHeartbeat() {
	if a.heartbeat != nil {
		a.storeMessages(a.heartbeat)
		a.heartbeat = nil
		a.lastLSN = a.end.LSN
		a.markEntryEnd()
	}
}

func (a *appender) endEntry(message entry.Message) {
	mode := a.mode
	a.mode = modeBetweenEntries
	switch mode {
	case modeStoring:
		a.storeMessages(message)
		a.markEntryEnd()
	case modeHeartbeat:
		a.heartbeat = entry.AppendEnd(entry.AppendBegin(nil, &a.header))
	default:
		return
	}
	a.end.Timeline = a.header.Timeline
	a.end.LSN = a.header.EndLSN
	a.endState = a.tracker.state
	a.sealFullBlock()
}

func (a *appender) sealFullBlock() {
	if len(a.messages) >= a.blockSize {
		a.sealBlock()
	}
}

// storeMessages copies messages into the open block. The caller then updates the appender, so a
// block that is sealed here does not include their effects.
func (a *appender) storeMessages(messages []byte) {
	if len(messages) > cap(a.messages)-len(a.messages) {
		if len(a.messages) > 0 {
			a.sealBlock()
		}
		a.allocateBuffer(len(messages))
	}
	a.messages = append(a.messages, messages...)
}

// allocateBuffer gives the open block, which is empty, a capacity of at least size.
func (a *appender) allocateBuffer(size int) {
	// With the extra eighth, most blocks are sealed at the end of an entry.
	bufferSize := a.blockSize + a.blockSize/8
	if size > bufferSize {
		a.messages = make([]byte, 0, size)
		a.block.buffer = nil
		return
	}
	a.log.mutex.Lock()
	a.messages = a.log.tail.takeFreeBuffer()
	a.log.mutex.Unlock()
	if a.messages == nil {
		a.messages = make([]byte, 0, bufferSize)
	}
	a.block.buffer = a.messages
}

func (a *appender) markEntryEnd() {
	a.complete.end = len(a.messages)
	a.complete.lastLSN = a.lastLSN
	a.complete.definitions = a.tracker.definitions
	a.complete.flags |= a.flags
	a.flags = 0
	a.entryEndBlock = a.block
}

// sealBlock passes the open block, which is not empty, to the writer and opens the next one.
func (a *appender) sealBlock() {
	sealed := a.block
	if a.complete.end > 0 {
		a.complete.endsEntry = true
		sealed.parts = append(sealed.parts, a.complete)
	}
	if a.complete.end < len(a.messages) {
		sealed.parts = append(sealed.parts, blockPart{
			end: len(a.messages), flags: a.flags, lastLSN: a.lastLSN, definitions: a.tracker.definitions,
		})
	}
	// A block that Sync seals early leaves the rest of its buffer to the next one.
	var rest []byte
	if cap(a.messages)-len(a.messages) > a.blockSize/8 {
		rest = a.messages[len(a.messages):]
		sealed.buffer = nil
	}
	sealed.encoded = make(chan struct{})
	go encodeParts(a.messages, sealed.parts, sealed.encoded)
	next := &tailBlock{sequence: sealed.sequence + 1, startLSN: a.lastLSN, definitions: a.tracker.definitions}

	a.log.mutex.Lock()
	a.publishAppended()
	a.log.tail.blocks = append(a.log.tail.blocks, next)
	a.log.tail.unwrittenSize += sealed.getSize()
	a.log.blocksChanged.Broadcast()
	a.log.mutex.Unlock()

	a.block = next
	a.messages = rest
	a.complete = blockPart{}
	a.flags = 0
}

// publishAppended shows the appender's state to readers. It requires both mutexes.
func (a *appender) publishAppended() {
	a.block.messages = a.messages[:len(a.messages):len(a.messages)]
	a.block.flags = a.complete.flags | a.flags
	a.log.end = a.end
	a.log.state = a.endState
	a.log.heartbeat = a.heartbeat
	a.log.signalAppend()
}
