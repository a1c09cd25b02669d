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

// PathRenames is the path of the POST request with a RenamesRequest.
const PathRenames = "/" + Version + "/renames"

// RenamesRequest asks which tables of a slice at LSN, with their partitions and parents, have had another name up to
// EndLSN, for themselves or for a published column. A rename counts even if a later one reverts it.
type RenamesRequest struct {
	SlotRequest
	LSN    pg.LSN `json:"lsn"`
	EndLSN pg.LSN `json:"end_lsn"`
	// ResumeLSN is that of the previous response, or 0.
	ResumeLSN pg.LSN `json:"resume_lsn,omitzero"`
}

// Renames is the answer for a part of the range of a RenamesRequest.
type Renames struct {
	// Tables has the names at the request's LSN. Later names can be outside the slice.
	Tables []TableName `json:"tables"`
	// ResumeLSN is the end of that part, or 0 if the range is complete.
	ResumeLSN pg.LSN `json:"resume_lsn,omitzero"`
}

// ListRenames reads the next part of the request's range.
func (c *Client) ListRenames(ctx context.Context, request RenamesRequest) (Renames, error) {
	return postRequest[Renames](ctx, c, PathRenames, request)
}

// TargetsRequest asks which tables of a slice receive rows after the entries that end at or before LSN.
type TargetsRequest struct {
	SlotRequest
	LSN pg.LSN `json:"lsn"`
	// ColumnNames, unless empty, restricts PathTargets to the tables that publish one of these columns.
	ColumnNames [][]byte `json:"column_names,omitzero"`
	// SelectsColumns makes PathBaseline describe only columns, for all tables in which the relay knows of no later rename.
	SelectsColumns bool `json:"selects_columns,omitzero"`
	// SelectsLinks makes PathBaseline describe only inheritance, for all tables; see publication.DescribeLinks.
	SelectsLinks bool `json:"selects_links,omitzero"`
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
