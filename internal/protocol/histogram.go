package protocol

import (
	"context"
	"math"
	"net/http"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/rowhistogram"
)

// PathHistogram is the path of the POST request with a HistogramRequest.
const PathHistogram = "/" + Version + "/histogram"

// HistogramRequest counts the rows that one table of a slice has on the publisher. Its names are in UTF-8.
type HistogramRequest struct {
	SlotRequest
	Table   TableName         `json:"table"`
	Columns []HistogramColumn `json:"columns"`
	// XIDHorizon, unless 0, selects the row versions that earlier transactions have written, except those of RunningXIDs.
	XIDHorizon  pg.XID  `json:"xid_horizon"`
	RunningXIDs []int64 `json:"running_xids"`
}

// HistogramColumn is a column of the subscriber. It is hashed if it is published with the same type.
type HistogramColumn struct {
	Name         string `json:"name"`
	TypeOID      pg.OID `json:"type_oid"`
	TypeModifier int32  `json:"type_modifier"`
}

// HistogramResponse is empty for a table that is not fully published.
type HistogramResponse struct {
	ColumnNames []string               `json:"column_names"` // the hashed columns
	Histogram   rowhistogram.Histogram `json:"histogram"`
	// All transactions below XIDHorizon, except RunningXIDs, had ended before the rows were counted.
	XIDHorizon  pg.XID  `json:"xid_horizon"`
	RunningXIDs []int64 `json:"running_xids"`
	// EndLSN follows the commits of all counted rows.
	EndLSN pg.LSN `json:"end_lsn"`
}

// ReadHistogram has no timeout, because the publisher scans the table.
func (c *Client) ReadHistogram(ctx context.Context, request HistogramRequest) (response HistogramResponse, err error) {
	err = c.call(ctx, math.MaxInt64, http.MethodPost, PathHistogram, request, &response)
	return response, err
}
