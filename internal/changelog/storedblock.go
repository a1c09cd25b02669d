package changelog

// StoredBlock is a block in the files that any goroutine can decode.
type StoredBlock struct {
	log               *Log
	offset, endOffset int64
}

// BlockLister lists the blocks that follow a Reader, so that they can be decoded in parallel. It reports no error:
// it ends at a block that only the Reader can return, which includes a large or damaged one, and at the tail.
type BlockLister struct {
	cursor
	tailOffset int64
}

// ListBlocks returns nil unless the next result of the reader starts a block in the files. The caller must close the result.
func (r *Reader) ListBlocks() *BlockLister {
	s := &r.source
	if s.block != nil || s.readSize > 0 || len(r.unread) > 0 || len(r.tables) > 0 {
		return nil
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return &BlockLister{cursor: cursor{log: s.log, offset: s.offset}, tailOffset: s.log.tail.offset}
}

// Next returns the next block, until isFound is false.
func (l *BlockLister) Next() (_ StoredBlock, isFound bool) {
	for l.offset < l.tailOffset && l.readHeader() == nil {
		isRepetition := l.header.flags&flagSegmentStart != 0
		if !isRepetition && (l.header.flags&flagRowBlocks != 0 || l.header.size >= maxSmallBlockSize) {
			break
		}
		offset := l.offset
		if l.skipBlock(); !isRepetition {
			return StoredBlock{log: l.log, offset: offset, endOffset: l.offset}, true
		}
	}
	return StoredBlock{}, false
}

// Close releases the lister's file.
func (l *BlockLister) Close() { l.release() }

// Decode returns the block's messages, in buffer if that is large enough.
func (b StoredBlock) Decode(buffer []byte) ([]byte, error) {
	source := cursor{log: b.log, offset: b.offset}
	defer source.release()
	if err := source.readHeader(); err != nil {
		return nil, err
	}
	return source.decodeBlock(buffer)
}

// SkipBlock moves the reader past block, whose messages the caller has taken. It requires the blocks of ListBlocks in their order.
func (r *Reader) SkipBlock(block StoredBlock) { r.source.offset = block.endOffset }
