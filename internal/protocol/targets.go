package protocol

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// PathTargets is the path of the POST request with a TargetsRequest.
const PathTargets = "/" + Version + "/targets"

// PathRoots is the path of the POST request with a TargetsRequest for the definitions of the partitioned tables among those.
const PathRoots = "/" + Version + "/roots"

// PathBaseline is the path of the POST request with a TargetsRequest for the inheritance and the types of those tables.
const PathBaseline = "/" + Version + "/baseline"

// TargetsRequest asks which tables of a slice receive rows after the entries that end at or before LSN.
type TargetsRequest struct {
	SlotRequest
	LSN pg.LSN `json:"lsn"`
	// ColumnNames, unless empty, restricts PathTargets to the tables that publish one of these columns.
	ColumnNames [][]byte `json:"column_names,omitzero"`
	// SelectsColumns makes PathBaseline describe only columns, for all tables in which the relay knows of no later rename.
	SelectsColumns bool `json:"selects_columns,omitzero"`
	// Offset is the number of tables in the earlier responses of PathBaseline. The last response has none.
	Offset int `json:"offset,omitzero"`
}

// ListTargets returns the names of the tables that request selects.
func (c *Client) ListTargets(ctx context.Context, request TargetsRequest) ([]TableName, error) {
	return postRequest[[]TableName](ctx, c, PathTargets, request)
}

// DescribeRoots returns a SchemaChange message that would create the partitioned tables that request selects.
func (c *Client) DescribeRoots(ctx context.Context, request TargetsRequest) (entry.Message, error) {
	return postRequest[entry.Message](ctx, c, PathRoots, request)
}

// DescribeBaseline returns a SchemaChange message that would create the inheritance children that request selects,
// and one table for each user-defined type.
func (c *Client) DescribeBaseline(ctx context.Context, request TargetsRequest) (entry.Message, error) {
	return postRequest[entry.Message](ctx, c, PathBaseline, request)
}
