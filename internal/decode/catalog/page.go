package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
)

// ErrMissingTuple reports a WAL record that refers to a catalog tuple which no earlier record held.
var ErrMissingTuple = errors.New("WAL lacks the image of a catalog page; full_page_writes must stay on at the publisher")

// The layout of a heap page (PageHeaderData, ItemIdData) and of a logged tuple (xl_heap_header).
const (
	pageLowerOffset    = 12
	pageHeaderSize     = 24
	linePointerSize    = 4
	linePointerNormal  = 1
	maxLinePointer     = (wal.PageSize - pageHeaderSize) / linePointerSize
	loggedTupleOffset  = 18 // of a logged tuple within a tuple on a page
	loggedHeaderSize   = 5
	headerLengthOffset = 4 // the offset of t_hoff
)

const (
	// retainedPageCount is the number of pages that eviction always keeps, about 16 MiB.
	retainedPageCount = 2048
	// maxStandbyPageCount limits the pages that are kept for a standby, which may never return.
	maxStandbyPageCount = 8 * retainedPageCount
)

// page holds the logged tuples or the summaries of one block, indexed by line pointer - 1.
type page struct {
	lsn    pg.LSN // the end of the last record that referred to the block; 0 if it has only summaries
	tuples [][]byte
	packed []byte // replaces tuples from a checkpoint or countImage until the page is used
}

// catalogFile is one file of a mirrored catalog.
type catalogFile struct {
	catalog catalogID
	pages   map[uint32]*page
}

// fileFilter is a set of file nodes with false positives.
type fileFilter [1 << 12]bool

func (f *fileFilter) addFile(fileNode pg.OID)         { f[fileNode%pg.OID(len(f))] = true }
func (f *fileFilter) mayContain(fileNode pg.OID) bool { return f[fileNode%pg.OID(len(f))] }

// pageCache holds the pages of the mirrored catalogs that WAL has shown.
type pageCache struct {
	files         map[pg.OID]*catalogFile // by file node
	filter        fileFilter              // has the keys of files, and all transient files
	retainedCount int
	// livePageCount is the number of pages after the last removal of dead tuples.
	livePageCount int
	imageCount    int // since countImage has last packed the pages
}

// countImage precedes the loading of a page image. VACUUM logs one for every page of a catalog, so all are packed at intervals.
func (c *pageCache) countImage() {
	if c.imageCount++; c.imageCount < c.retainedCount {
		return
	}
	c.imageCount = 0
	for _, file := range c.files {
		for _, cached := range file.pages {
			cached.packTuples()
		}
	}
}

// updatePage applies the image or the initialization of a block, if the record has either.
func (f *catalogFile) updatePage(block *wal.Block, lsn pg.LSN) error {
	cached := f.pages[block.Number]
	if cached == nil || block.IsInitialized || cached.lsn > lsn { // for the last case, see completePages
		cached = &page{}
		f.pages[block.Number] = cached
	}
	cached.lsn = lsn
	if len(block.Image) == 0 {
		return nil
	}
	var image [wal.PageSize]byte
	if err := block.RestoreImage(&image); err != nil {
		return err
	}
	return cached.loadImage(&image)
}

func (p *page) loadImage(image *[wal.PageSize]byte) error {
	p.tuples, p.packed = nil, nil
	lower := min(int(binary.LittleEndian.Uint16(image[pageLowerOffset:])), wal.PageSize)
	totalLength := 0
	for position := pageHeaderSize; position+linePointerSize <= lower; position += linePointerSize {
		var tuple []byte
		if pointer := binary.LittleEndian.Uint32(image[position:]); pointer>>15&3 == linePointerNormal {
			offset := int(pointer & 0x7FFF)
			length := int(pointer >> 17)
			if totalLength += length; length < loggedTupleOffset || offset+length > wal.PageSize || totalLength > wal.PageSize {
				return fmt.Errorf("page image has a tuple of %d bytes at offset %d: %w", length, offset, wal.ErrInvalid)
			}
			tuple = bytes.Clone(image[offset+loggedTupleOffset : offset+length])
		}
		p.tuples = append(p.tuples, tuple)
	}
	return nil
}

func (p *page) setTuple(linePointer uint16, tuple []byte) error {
	if linePointer == 0 || linePointer > maxLinePointer {
		return fmt.Errorf("line pointer %d: %w", linePointer, wal.ErrInvalid)
	}
	for len(p.unpackTuples()) < int(linePointer) {
		p.tuples = append(p.tuples, nil)
	}
	p.tuples[linePointer-1] = tuple
	return nil
}

func (f *catalogFile) getTuple(block *wal.Block, linePointer uint16) ([]byte, error) {
	if cached := f.pages[block.Number]; cached != nil {
		if index := int(linePointer) - 1; index >= 0 && index < len(cached.unpackTuples()) && len(cached.tuples[index]) > 0 {
			return cached.tuples[index], nil
		}
	}
	return nil, fmt.Errorf("tuple (%d,%d): %w", block.Number, linePointer, ErrMissingTuple)
}

// storeTuple returns the tuple that a record writes. It stores a copy of tuple, unless the block has
// an image, which already contains it.
func (f *catalogFile) storeTuple(block *wal.Block, linePointer uint16, tuple []byte) ([]byte, error) {
	if cached := f.pages[block.Number]; cached != nil && len(block.Image) == 0 {
		if err := cached.setTuple(linePointer, bytes.Clone(tuple)); err != nil {
			return nil, err
		}
	}
	return f.getTuple(block, linePointer)
}

// splitTuple divides a logged tuple at t_hoff.
func splitTuple(tuple []byte) (header, data []byte, err error) {
	if len(tuple) >= loggedHeaderSize {
		if offset := int(tuple[headerLengthOffset]) - loggedTupleOffset; offset >= loggedHeaderSize && offset <= len(tuple) {
			return tuple[:offset], tuple[offset:], nil
		}
	}
	return nil, nil, fmt.Errorf("tuple of %d bytes has an invalid header: %w", len(tuple), wal.ErrInvalid)
}

// expandUpdate returns the new tuple of an update that omits a prefix or a suffix of the old one.
func expandUpdate(update *wal.Update, oldTuple []byte) ([]byte, error) {
	if len(update.NewBlock.Image) > 0 || update.PrefixLength+update.SuffixLength == 0 {
		return update.New, nil
	}
	_, oldData, oldErr := splitTuple(oldTuple)
	header, middle, newErr := splitTuple(update.New)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	if max(update.PrefixLength, update.SuffixLength) > len(oldData) {
		return nil, fmt.Errorf("prefix of %d and suffix of %d bytes exceed the old tuple of %d bytes: %w",
			update.PrefixLength, update.SuffixLength, len(oldData), wal.ErrInvalid)
	}
	return slices.Concat(header, oldData[:update.PrefixLength], middle, oldData[len(oldData)-update.SuffixLength:]), nil
}

// EvictPages reduces old pages to summaries. Call it with the redo LSN of each checkpoint record: the next
// change to a page that was last changed before that LSN logs its image again. A promoted
// standby instead compares with the redo LSN of its last restartpoint, so standbyRedoLSN must be the
// lowest of those, or at least redoLSN if there is no standby.
func (m *Mirror) EvictPages(redoLSN, standbyRedoLSN pg.LSN) {
	var lsns []pg.LSN
	for _, file := range m.pages.files {
		for _, cached := range file.pages {
			if cached.lsn != 0 {
				lsns = append(lsns, cached.lsn)
			}
		}
	}
	if len(lsns) <= m.pages.retainedCount {
		return
	}
	slices.Sort(lsns)
	if len(lsns) > maxStandbyPageCount {
		standbyRedoLSN = max(standbyRedoLSN, lsns[len(lsns)-maxStandbyPageCount-1])
	}
	lastEvictedLSN := min(redoLSN, standbyRedoLSN, lsns[len(lsns)-m.pages.retainedCount-1])
	for _, file := range m.pages.files {
		maps.DeleteFunc(file.pages, func(_ uint32, cached *page) bool {
			return cached.lsn != 0 && cached.lsn <= lastEvictedLSN && !m.summarizePage(file.catalog, cached)
		})
	}
}

func (c *pageCache) countPages() (count int) {
	for _, file := range c.files {
		count += len(file.pages)
	}
	return count
}

// RemoveDeadTuples bounds the page cache between checkpoints, while objects such as temporary tables are
// created and dropped. It does nothing until the cache has grown by half. Call it only after the
// bootstrap's ConsistentLSN, because earlier records can refer to rows that the mirror lacks.
func (m *Mirror) RemoveDeadTuples() {
	const minGrowthPageCount = 256
	if m.pages.countPages() < m.pages.livePageCount*3/2+minGrowthPageCount {
		return
	}
	for _, file := range m.pages.files {
		maps.DeleteFunc(file.pages, func(_ uint32, cached *page) bool { return !m.prunePage(file.catalog, cached) })
	}
	m.pages.livePageCount = m.pages.countPages()
}
