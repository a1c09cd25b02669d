package protocol

import (
	"context"

	"pgfanout/internal/base/pg"
)

const (
	// PathPreview takes a PreviewRequest.
	PathPreview = "/" + Version + "/preview"
	// PathWrittenRows takes a WrittenBlocks.
	PathWrittenRows = PathPreview + "/written"
)

// PreviewRequest names one of ReportReceipt.PreviewXIDs. The subscription must have an open stream.
type PreviewRequest struct {
	Subscription string `json:"subscription"`
	XID          pg.XID `json:"xid"`
}

// OpenPreview opens a stream of the slice's first rows of an open transaction. Each buffer is a Commit entry
// with the next rows, which depend on no commit above its EndLSN, and then a PreviewBlock message. The stream ends if rows are rolled back.
func (c *Client) OpenPreview(ctx context.Context, request PreviewRequest) (*Stream, error) {
	return c.openStream(ctx, PathPreview, request)
}

// WrittenBlocks describes the part of a preview that an applier has written.
type WrittenBlocks struct {
	PreviewRequest
	// Count is the number of written blocks, including those without a row of the slice.
	Count int `json:"count"`
	// NeededIndexes lists, in ascending order, the written blocks that the applier needs again.
	NeededIndexes []int `json:"needed_indexes"`
}

// ReportWrittenBlocks allows the subscription's open stream to replace those blocks with PreviewBlock messages.
// The relay replaces a block only if the stream would have the rows that the preview has had.
// Success proves that the transaction has reached its entry without a rollback of any row, and so has kept its row locks.
func (c *Client) ReportWrittenBlocks(ctx context.Context, blocks WrittenBlocks) error {
	_, err := postRequest[struct{}](ctx, c, PathWrittenRows, blocks)
	return err
}
