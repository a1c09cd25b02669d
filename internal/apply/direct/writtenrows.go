package direct

import (
	"cmp"
	"hash/maphash"
	"slices"

	"pgfanout/internal/apply/order"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

// maxNeededBlockCount bounds the size of a protocol.WrittenBlocks.
const maxNeededBlockCount = 10_000

var errWrongSpeculation = order.NewRestart("the rows that were written ahead of a commit differ from those of its entry")

// writtenRows describes the rows of a preview that have been written, and matches them with the first rows of its entry.
type writtenRows struct {
	written, matched rowDigest
	blocks           []writtenBlock // those that are complete
	// neededIndexes has the blocks with the first row of a table. The entry must have those rows, so that it loads and compares each model.
	neededIndexes []int
	hasNewTable   bool  // the incomplete block has such a row
	omittedCount  int64 // of the rows that the relay has not sent again
}

// writtenBlock is a block of the preview that has a row of the slice.
type writtenBlock struct {
	index  int
	digest rowDigest // of all rows up to its end
}

// rowDigest identifies a sequence of operations.
type rowDigest struct {
	count int64
	hash  uint64
}

// modelID is equal for the models that write a row in the same way.
type modelID struct {
	source      schema.TableID
	oid         pg.OID
	fingerprint int64
}

func getModelID(table *target.Table) modelID {
	return modelID{table.Source.ID, table.OID, table.GetFingerprint()}
}

var digestSeed = maphash.MakeSeed()

func (d *rowDigest) addOperation(model modelID, operation *target.Operation) {
	d.count++
	d.hash = maphash.Comparable(digestSeed, [...]uint64{
		d.hash, uint64(model.source), uint64(model.oid), uint64(model.fingerprint), uint64(operation.Kind),
		maphash.Bytes(digestSeed, operation.Old), maphash.Bytes(digestSeed, operation.New),
	})
}

// finishBlock follows the last written row of the block with the given index.
func (r *writtenRows) finishBlock(index int) {
	if len(r.neededIndexes) == maxNeededBlockCount {
		return
	}
	r.blocks = append(r.blocks, writtenBlock{index: index, digest: r.written})
	if r.hasNewTable {
		r.hasNewTable = false
		r.neededIndexes = append(r.neededIndexes, index)
	}
}

func (r *writtenRows) describeBlocks(preview protocol.PreviewRequest) protocol.WrittenBlocks {
	described := protocol.WrittenBlocks{PreviewRequest: preview, NeededIndexes: r.neededIndexes}
	if len(r.blocks) > 0 {
		described.Count = r.blocks[len(r.blocks)-1].index + 1
	}
	return described
}

// isPending reports whether the entry has yet to match rows that were written.
func (r *writtenRows) isPending() bool { return r.matched.count < r.written.count }

// matchOperation matches the entry's next operation. It requires isPending.
func (r *writtenRows) matchOperation(model modelID, operation *target.Operation) error {
	if r.matched.addOperation(model, operation); !r.isPending() && r.matched != r.written {
		return errWrongSpeculation
	}
	return nil
}

// matchBlock matches a PreviewBlock message of the entry. Exactly the rows of the earlier blocks must precede it.
func (r *writtenRows) matchBlock(index int) error {
	position, hasRows := slices.BinarySearchFunc(r.blocks, index, func(block writtenBlock, index int) int { return cmp.Compare(block.index, index) })
	var preceding rowDigest
	if position > 0 {
		preceding = r.blocks[position-1].digest
	}
	if position == len(r.blocks) || r.matched != preceding {
		return errWrongSpeculation
	}
	if hasRows {
		r.matched = r.blocks[position].digest
		r.omittedCount += r.matched.count - preceding.count
	}
	return nil
}
