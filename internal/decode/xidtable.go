package decode

import (
	"maps"
	"slices"

	"pgfanout/internal/base/pg"
)

const (
	xidsPerPage     = 64
	cachedPageCount = 256
)

// xidPage maps xidsPerPage consecutive XIDs to their top-level transactions.
type xidPage struct {
	number uint32
	count  int // of the slots that are not nil
	slots  [xidsPerPage]*transaction
}

// transactionTable finds the top-level transaction of an XID. XIDs are assigned consecutively, so
// pages need 9 bytes for each of millions of subtransactions, and one map operation for 64 short
// transactions. It compares XIDs only for equality, so wraparound does not affect it.
type transactionTable struct {
	annotatedLSN pg.LSN // of the current record with Options.RecordsAnnotations, and otherwise 0

	list        []*transaction // in no particular order
	pages       map[uint32]*xidPage
	cachedPages [cachedPageCount]*xidPage // by number modulo cachedPageCount

	freeTransactions []*transaction
	freePages        []*xidPage // at most cachedPageCount
}

func (t *transactionTable) findPage(xid pg.XID) *xidPage {
	number := uint32(xid) / xidsPerPage
	cached := &t.cachedPages[number%cachedPageCount]
	if *cached == nil || (*cached).number != number {
		*cached = t.pages[number]
	}
	return *cached
}

// find returns the transaction that xid is or belongs to, or nil.
func (t *transactionTable) find(xid pg.XID) *transaction {
	if page := t.findPage(xid); page != nil {
		return page.slots[xid%xidsPerPage]
	}
	return nil
}

// findOrCreate is find, except that an unknown xid becomes a top-level transaction.
func (t *transactionTable) findOrCreate(xid pg.XID) *transaction {
	if found := t.find(xid); found != nil {
		return found
	}
	created := popOrAllocate(&t.freeTransactions)
	created.xid = xid
	created.writerXID = xid
	created.listIndex = len(t.list)
	created.hasWriterMessages = false
	created.firstLSN, created.hasLogicalMessages = t.annotatedLSN, false
	created.prepareLSN = 0
	created.gid = created.gid[:0]
	created.changedTables = nil
	created.isIncomplete, created.isLost = false, false
	created.unpublished = unpublishedRows{}
	t.list = append(t.list, created)
	t.addXID(xid, created)
	return created
}

func popOrAllocate[T any](stack *[]*T) *T {
	last := len(*stack) - 1
	if last < 0 {
		return new(T)
	}
	item := (*stack)[last]
	*stack = (*stack)[:last]
	return item
}

// addXID assigns xid, which must be unknown, to a transaction.
func (t *transactionTable) addXID(xid pg.XID, owner *transaction) {
	page := t.findPage(xid)
	if page == nil {
		page = popOrAllocate(&t.freePages)
		page.number = uint32(xid) / xidsPerPage
		t.pages[page.number] = page
	}
	page.slots[xid%xidsPerPage] = owner
	page.count++
	owner.xidCount++
}

// removeXID forgets xid, which must be known.
func (t *transactionTable) removeXID(xid pg.XID) {
	page := t.findPage(xid)
	page.slots[xid%xidsPerPage].xidCount--
	page.slots[xid%xidsPerPage] = nil
	if page.count--; page.count == 0 {
		delete(t.pages, page.number)
		t.cachedPages[page.number%cachedPageCount] = nil
		if len(t.freePages) < cachedPageCount {
			t.freePages = append(t.freePages, page)
		}
	}
}

// remove forgets a transaction whose buffers are empty.
func (t *transactionTable) remove(removed *transaction) {
	if removed.xidCount > 1 {
		t.visitSubtransactions(func(xid pg.XID, owner *transaction) {
			if owner == removed {
				t.removeXID(xid)
			}
		})
	}
	last := t.list[len(t.list)-1]
	t.list[removed.listIndex] = last
	last.listIndex = removed.listIndex
	t.list = t.list[:len(t.list)-1]
	t.removeXID(removed.xid)
	t.freeTransactions = append(t.freeTransactions, removed)
}

// visitSubtransactions calls visit for each subtransaction, in numerical order. visit may remove it.
func (t *transactionTable) visitSubtransactions(visit func(xid pg.XID, owner *transaction)) {
	for _, number := range slices.Sorted(maps.Keys(t.pages)) {
		for index, owner := range t.pages[number].slots {
			if xid := pg.XID(number*xidsPerPage + uint32(index)); owner != nil && owner.xid != xid {
				visit(xid, owner)
			}
		}
	}
}

// listBuffers returns all buffers that are not empty.
func (t *transactionTable) listBuffers() (buffers []*buffer) {
	for _, member := range t.list {
		for _, b := range member.listBuffers() {
			if b.getSize() > 0 {
				buffers = append(buffers, b)
			}
		}
	}
	return buffers
}
