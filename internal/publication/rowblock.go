package publication

import "pgfanout/internal/format/entry"

// RowBlockHandler passes the rows of a block to Filter.Process. dst is the output so far, which it may consume.
type RowBlockHandler func(dst []byte, block entry.RowBlock) ([]byte, error)

// SetRowBlockHandler makes the filter accept RowBlock messages. It calls handler for those that have a table of the slice.
func (f *Filter) SetRowBlockHandler(handler RowBlockHandler) { f.handleRowBlock = handler }

func (f *Filter) processRowBlock(dst []byte, message entry.Message) ([]byte, error) {
	block, err := entry.ParseRowBlock(message)
	if err != nil || f.handleRowBlock == nil {
		return dst, newUnexpectedError(message)
	}
	for _, table := range block.Tables {
		r, err := f.getRoute(table.ID)
		if err != nil {
			return dst, err
		}
		if r.passesRows() {
			return f.handleRowBlock(dst, block)
		}
	}
	return dst, nil
}
