package decode

import (
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// minPreviewBlockCount is the size from which applying a transaction ahead saves more than it costs.
const minPreviewBlockCount = 64

// Preview describes the first rows of a large transaction that is still open. They are likely, but not
// certain, to be the first rows of its entry. It is not checkpointed, and is safe for concurrent use.
type Preview struct {
	XID  pg.XID
	Path string // of the row file, which is removed some time after the transaction ends

	mutex        sync.Mutex // guards the fields below
	blocks       []PreviewBlock
	writtenCount int // of the blocks in the file
	isAborted    bool
	file         entry.RowFile // zero until the transaction's entry has the file
}

// PreviewBlock is a block of a Preview's file.
type PreviewBlock struct {
	Tables []*schema.Table
	// LSN follows the WAL records of the rows, and so the commits on which they can depend.
	LSN pg.LSN
}

// GetBlocks returns the blocks that can be read, and whether some of their rows may have been rolled back.
func (p *Preview) GetBlocks() (_ []PreviewBlock, isAborted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.blocks[:min(len(p.blocks), p.writtenCount)], p.isAborted
}

// HasFile reports whether an entry has received the preview's file as id.
func (p *Preview) HasFile(id entry.RowFile) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.file == id
}

// IsComplete reports whether the transaction's entry has received the preview's file, and no row has been rolled back.
func (p *Preview) IsComplete() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.file != entry.RowFile{} && !p.isAborted
}

// update does nothing if p is nil.
func (p *Preview) update(change func()) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		change()
	}
}

// previewList holds the previews of the open transactions, oldest first.
type previewList struct {
	mutex    sync.Mutex
	previews []*Preview
}

// ListPreviews returns the previews of the open transactions, oldest first. It may run on any goroutine.
func (d *Decoder) ListPreviews() []*Preview {
	d.rowFiles.previews.mutex.Lock()
	defer d.rowFiles.previews.mutex.Unlock()
	return slices.Clone(d.rowFiles.previews.previews)
}

// extendPreview adds the last block of t's first row file to its preview.
func (w *rowFileWriter) extendPreview(t *transaction, block entry.RowBlock) {
	// Catalog changes can remove the rows that follow them from a publication.
	if t.isPreviewGrowing = t.isPreviewGrowing && !w.mirror.HasChanges(t.xid); !t.isPreviewGrowing {
		return
	}
	file := t.rowFiles[0]
	if file.preview == nil {
		file.preview = &Preview{XID: t.xid, Path: file.path}
	}
	added := PreviewBlock{LSN: w.cursor.LSN}
	for _, table := range block.Tables {
		added.Tables = append(added.Tables, t.tables.find(table.ID))
	}
	file.preview.update(func() { file.preview.blocks = append(file.preview.blocks, added) })
	if file.blockCount == minPreviewBlockCount {
		w.previews.mutex.Lock()
		defer w.previews.mutex.Unlock()
		w.previews.previews = append(w.previews.previews, file.preview)
	}
}

// endPreview follows the end of t, or the rollback of a part of it.
func (w *rowFileWriter) endPreview(t *transaction, isAborted bool) {
	t.isPreviewGrowing = false
	if len(t.rowFiles) == 0 {
		return
	}
	ended := t.rowFiles[0].preview
	ended.update(func() { ended.isAborted = ended.isAborted || isAborted })
	w.previews.mutex.Lock()
	defer w.previews.mutex.Unlock()
	w.previews.previews = slices.DeleteFunc(w.previews.previews, func(listed *Preview) bool { return listed == ended })
}
