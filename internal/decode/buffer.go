package decode

import (
	"cmp"
	"slices"
)

const (
	chunkAllocationSize = 2048
	chunkSize           = chunkAllocationSize - 16 // leaves room for next, and for the allocator's header
)

// chunk is the unit of buffer memory. Chunks are reused, so buffers produce no garbage.
type chunk struct {
	next *chunk
	data [chunkSize]byte
}

// buffer is a byte sequence whose first spilledSize bytes are in a spill file, and whose remaining
// memorySize bytes are in chunks. The zero value is empty.
type buffer struct {
	file        *spillFile // nil if spilledSize is 0
	lastOffset  int64      // of the last extent
	spilledSize int64

	head, tail *chunk
	tailLength int // the used part of tail; all other chunks are full
	memorySize int64
}

func (b *buffer) getSize() int64 { return b.spilledSize + b.memorySize }

// getData returns the used part of one of the buffer's chunks.
func (b *buffer) getData(c *chunk) []byte {
	if c == b.tail {
		return c.data[:b.tailLength]
	}
	return c.data[:]
}

// appendMemoryTo appends the bytes that are in chunks to dst.
func (b *buffer) appendMemoryTo(dst []byte) []byte {
	for c := b.head; c != nil; c = c.next {
		dst = append(dst, b.getData(c)...)
	}
	return dst
}

// bufferPool stores buffers within a memory budget.
type bufferPool struct {
	directory *directory

	memoryBudget  int64
	maxMemorySize int64 // of one buffer
	memoryUsage   int64 // of the chunks that belong to buffers
	freeChunks    *chunk

	// currentFile receives the buffers that have no file yet, and is nil until one does. While the pool
	// is being compacted, previousFile holds the buffers that have yet to move.
	currentFile, previousFile *spillFile
	nextFileNumber            int64

	writeScratch, readScratch []byte
}

// newBufferPool bounds one buffer so that, by default, a transaction becomes large before it reaches that bound.
func newBufferPool(directory *directory, memoryBudget int64) bufferPool {
	return bufferPool{directory: directory, memoryBudget: memoryBudget, maxMemorySize: max(memoryBudget/6, chunkSize)}
}

// write appends data to a buffer. It enforces the bound of one buffer; see evictBuffers for the budget.
func (p *bufferPool) write(b *buffer, data []byte) error {
	for b.memorySize+int64(len(data)) > p.maxMemorySize {
		length := max(0, p.maxMemorySize-b.memorySize)
		p.writeMemory(b, data[:length])
		if err := p.spillBuffer(b); err != nil {
			return err
		}
		data = data[length:]
	}
	p.writeMemory(b, data)
	return nil
}

func (p *bufferPool) writeMemory(b *buffer, data []byte) {
	b.memorySize += int64(len(data))
	for len(data) > 0 {
		if b.tail == nil || b.tailLength == chunkSize {
			p.addChunk(b)
		}
		length := copy(b.tail.data[b.tailLength:], data)
		b.tailLength += length
		data = data[length:]
	}
}

func (p *bufferPool) addChunk(b *buffer) {
	c := p.freeChunks
	if c == nil {
		c = new(chunk)
	}
	p.freeChunks = c.next
	c.next = nil
	if b.tail == nil {
		b.head = c
	} else {
		b.tail.next = c
	}
	b.tail = c
	b.tailLength = 0
	p.memoryUsage += chunkAllocationSize
}

func (p *bufferPool) releaseChunks(b *buffer) {
	if b.tail != nil {
		p.memoryUsage -= ((b.memorySize-int64(b.tailLength))/chunkSize + 1) * chunkAllocationSize
		b.tail.next = p.freeChunks
		p.freeChunks = b.head
		b.head = nil
		b.tail = nil
		b.memorySize = 0
	}
}

// reset empties a buffer.
func (p *bufferPool) reset(b *buffer) {
	p.releaseChunks(b)
	if b.file != nil {
		b.file.liveSize -= b.spilledSize
		*b = buffer{}
	}
}

// spillBuffer moves the bytes of a buffer that are in memory to its file.
func (p *bufferPool) spillBuffer(b *buffer) error {
	for c := b.head; c != nil; c = c.next {
		if err := p.stageBytes(b, b.getData(c)); err != nil {
			return err
		}
	}
	p.releaseChunks(b)
	return p.writeExtent(b)
}

// stageBytes adds data to the next extent of a buffer. Call writeExtent after the last data.
func (p *bufferPool) stageBytes(b *buffer, data []byte) error {
	if len(p.writeScratch)+len(data) > extentHeaderSize+maxExtentLength {
		if err := p.writeExtent(b); err != nil {
			return err
		}
	}
	if len(p.writeScratch) == 0 {
		p.writeScratch = append(p.writeScratch, make([]byte, extentHeaderSize)...)
	}
	p.writeScratch = append(p.writeScratch, data...)
	return nil
}

func (p *bufferPool) writeExtent(b *buffer) (err error) {
	if len(p.writeScratch) == 0 {
		return nil
	}
	if b.file == nil {
		if p.currentFile == nil {
			if p.currentFile, err = p.createFile(); err != nil {
				return err
			}
		}
		b.file = p.currentFile
	}
	b.lastOffset, err = b.file.appendExtent(p.writeScratch, b.lastOffset)
	b.spilledSize += int64(len(p.writeScratch) - extentHeaderSize)
	p.writeScratch = p.writeScratch[:0]
	return err
}

func (p *bufferPool) createFile() (*spillFile, error) {
	p.nextFileNumber++
	return createSpillFile(p.directory.filesystem, p.directory.path, p.nextFileNumber-1)
}

// read passes the bytes of a buffer from start to end (exclusive) to consume, in pieces that are
// valid only during the call. consume may read and write other buffers.
func (p *bufferPool) read(b *buffer, start, end int64, consume func(piece []byte) error) error {
	position := b.spilledSize
	if start < position {
		extents, length, err := b.file.listExtents(b.lastOffset, position-start)
		if err != nil {
			return err
		}
		scratch := p.readScratch
		p.readScratch = nil // a call from consume needs its own
		defer func() { p.readScratch = scratch }()
		for position -= length; len(extents) > 0 && position < end; extents = extents[1:] {
			scratch = slices.Grow(scratch[:0], int(extents[0].length))[:extents[0].length]
			if err := b.file.readExtent(scratch, extents[0]); err != nil {
				return err
			}
			if err := consume(clipPiece(scratch, start-position, end-position)); err != nil {
				return err
			}
			position += extents[0].length
		}
	}
	for c := b.head; c != nil && position < end; c, position = c.next, position+chunkSize {
		if err := consume(clipPiece(b.getData(c), start-position, end-position)); err != nil {
			return err
		}
	}
	return nil
}

// clipPiece returns the part of piece[start:end] that exists. end must not be negative.
func clipPiece(piece []byte, start, end int64) []byte {
	end = min(end, int64(len(piece)))
	return piece[min(max(start, 0), end):end]
}

func (p *bufferPool) isOverBudget() bool { return p.memoryUsage > p.memoryBudget }

// evictBuffers spills the largest of all buffers until half of the budget is free, so that the cost
// of sorting is shared by many writes and extents are long.
func (p *bufferPool) evictBuffers(buffers []*buffer) error {
	slices.SortStableFunc(buffers, func(a, b *buffer) int { return cmp.Compare(b.memorySize, a.memorySize) })
	for ; len(buffers) > 0 && p.memoryUsage > p.memoryBudget/2; buffers = buffers[1:] {
		if err := p.spillBuffer(buffers[0]); err != nil {
			return err
		}
	}
	return nil
}

// needsCompaction reports whether compactFiles has work to do. A file is compacted when its dead
// bytes exceed twice the live ones, so moving costs at most half a byte for each byte spilled.
func (p *bufferPool) needsCompaction() bool {
	file := p.currentFile
	return p.previousFile != nil || (file != nil && (file.liveSize == 0 || file.size > 3*file.liveSize+p.memoryBudget))
}

// compactFiles performs one step of moving all buffers to a new file. A step ends with the buffer
// that takes it past maxMemorySize bytes.
func (p *bufferPool) compactFiles(buffers []*buffer) error {
	if p.previousFile == nil {
		p.previousFile = p.currentFile
		p.currentFile = nil
	}
	for movedSize := int64(0); len(buffers) > 0 && movedSize <= p.maxMemorySize; buffers = buffers[1:] {
		if source := buffers[0]; source.file == p.previousFile {
			var moved buffer
			err := p.read(source, 0, source.getSize(), func(piece []byte) error { return p.stageBytes(&moved, piece) })
			if err == nil {
				err = p.writeExtent(&moved)
			}
			if err != nil {
				return err
			}
			p.reset(source)
			*source = moved
			movedSize += moved.spilledSize
		}
	}
	if file := p.previousFile; file.liveSize == 0 {
		p.previousFile = nil
		return p.directory.retireFile(file)
	}
	return nil
}

// listFiles returns the files that buffers can refer to, oldest first.
func (p *bufferPool) listFiles() []*spillFile {
	return slices.DeleteFunc([]*spillFile{p.previousFile, p.currentFile}, func(file *spillFile) bool { return file == nil })
}
