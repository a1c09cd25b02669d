package stream

import (
	"slices"
	"sync"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// maxSentPreviewCount exceeds the number of previews that one applier follows at a time.
const maxSentPreviewCount = 16

// PreviewHistory records how the previews of one stream were filtered, so that the stream need not send the rows again that
// its applier has written. The zero value is empty. It is safe for concurrent use.
type PreviewHistory struct {
	mutex    sync.Mutex
	previews []*sentPreview // in the order of their last blocks; one for each XID
}

type sentPreview struct {
	preview *decode.Preview
	// startLSN is the end of the log at the start. The files of earlier entries can be those of another decoder.
	startLSN   pg.LSN
	blockCount int
	rules      map[schema.TableID]publication.RowRules // unknown if they have differed between blocks
	written    protocol.WrittenBlocks
}

// addBlock records the next block of sent, which filter has processed in its open entry.
func (h *PreviewHistory) addBlock(sent *sentPreview, filter *publication.Filter, block decode.PreviewBlock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sent.blockCount++
	for _, table := range block.Tables {
		rules := filter.GetRowRules(table.ID)
		if earlier, exists := sent.rules[table.ID]; exists && !earlier.HasSameOutput(rules) {
			rules = publication.RowRules{}
		}
		sent.rules[table.ID] = rules
	}
	// A preview that the applier has closed can still be running.
	index := h.findPreview(sent.preview.XID)
	switch {
	case index >= 0 && h.previews[index] != sent && sent.blockCount > 1:
		return
	case index >= 0:
		h.previews = slices.Delete(h.previews, index, index+1)
	case len(h.previews) == maxSentPreviewCount:
		h.previews = slices.Delete(h.previews, 0, 1)
	}
	h.previews = append(h.previews, sent)
}

func (h *PreviewHistory) findPreview(xid pg.XID) (index int) {
	return slices.IndexFunc(h.previews, func(sent *sentPreview) bool { return sent.preview.XID == xid })
}

// SetWrittenBlocks reports false and ignores the blocks, unless the stream's last preview of that transaction has had them and is complete.
func (h *PreviewHistory) SetWrittenBlocks(blocks protocol.WrittenBlocks) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := h.findPreview(blocks.XID)
	if index < 0 || blocks.Count > h.previews[index].blockCount || !h.previews[index].preview.IsComplete() {
		return false
	}
	h.previews[index].written = blocks
	return true
}

// isBlockWritten reports whether the applier has written the rows to which filter would convert block. h may be nil.
func (h *PreviewHistory) isBlockWritten(filter *publication.Filter, block entry.RowBlock) bool {
	if h == nil {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sent := range h.previews {
		if block.Index >= sent.written.Count || block.File.EndLSN <= sent.startLSN || !sent.preview.HasFile(block.File) {
			continue
		}
		_, isNeeded := slices.BinarySearch(sent.written.NeededIndexes, block.Index)
		return !isNeeded && !slices.ContainsFunc(block.Tables, func(table entry.BlockTable) bool {
			return !sent.rules[table.ID].HasSameOutput(filter.GetRowRules(table.ID))
		})
	}
	return false
}
