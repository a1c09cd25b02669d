package protocol

import (
	"context"

	"pgfanout/internal/base/pg"
)

// PathTargets is the path of the POST request with a TargetsRequest.
const PathTargets = "/" + Version + "/targets"

// TargetsRequest asks which tables of a slice receive rows after the entries that end at or before LSN.
type TargetsRequest struct {
	SlotRequest
	LSN pg.LSN `json:"lsn"`
}

// ListTargets returns the names of the tables that request selects.
func (c *Client) ListTargets(ctx context.Context, request TargetsRequest) ([]TableName, error) {
	return postRequest[[]TableName](ctx, c, PathTargets, request)
}
