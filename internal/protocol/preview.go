package protocol

import (
	"context"

	"pgfanout/internal/base/pg"
)

// PathPreview takes a PreviewRequest.
const PathPreview = "/" + Version + "/preview"

// PreviewRequest names one of ReportReceipt.PreviewXIDs. The subscription must have an open stream.
type PreviewRequest struct {
	Subscription string `json:"subscription"`
	XID          pg.XID `json:"xid"`
}

// OpenPreview opens a stream of the slice's first rows of an open transaction. Each buffer is a Commit entry
// with the next rows, which depend on no commit above its EndLSN. The stream ends if rows are rolled back.
func (c *Client) OpenPreview(ctx context.Context, request PreviewRequest) (*Stream, error) {
	return c.openStream(ctx, PathPreview, request)
}
