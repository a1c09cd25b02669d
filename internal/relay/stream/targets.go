package stream

import (
	"cmp"
	"context"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

func resolveSliceAt(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN) (*schema.State, []publication.Target, error) {
	encodedPublications, err := publication.EncodeNames(log.GetState(), publications)
	if err != nil {
		return nil, nil, err
	}
	state, err := (&Sender{Log: log, Publications: encodedPublications, KeepsPartitions: keepsPartitions}).ReadState(ctx, lsn)
	if err != nil {
		return nil, nil, err
	}
	targets, _ := publication.ResolveSlice(state, encodedPublications) // the stream reports a missing publication
	return state, targets, nil
}

// DescribeRoots returns a SchemaChange message that would create the partitioned tables of ListTargets.
func DescribeRoots(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN) (entry.Message, error) {
	_, targets, err := resolveSliceAt(ctx, log, publications, keepsPartitions, lsn)
	var changes []schema.TableChange
	for _, target := range targets {
		if target.IsPartitioned {
			changes = append(changes, target.DescribeCopy())
		}
	}
	return entry.AppendSchemaChange(nil, changes), err
}

// DescribeBaseline returns the result of protocol.Client.DescribeBaseline.
func DescribeBaseline(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN, offset int) (entry.Message, error) {
	_, targets, err := resolveSliceAt(ctx, log, publications, keepsPartitions, lsn)
	var changes []schema.TableChange
	isDescribed := map[pg.OID]bool{}
	for _, target := range targets {
		hasNewType := false
		for oid := range target.Table.IndexTypes() {
			hasNewType = hasNewType || oid >= pg.FirstNormalOID && !isDescribed[oid]
			isDescribed[oid] = true
		}
		if change := target.DescribeCopy(); hasNewType || len(change.Inheritance) > 0 {
			change.Partitions = nil
			changes = append(changes, change)
		}
	}
	return encodePage(changes, offset), err
}

// DescribeColumns is DescribeBaseline for protocol.TargetsRequest.SelectsColumns. An operator may have made a later rename already.
func DescribeColumns(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN, offset int) (entry.Message, error) {
	_, targets, err := resolveSliceAt(ctx, log, publications, keepsPartitions, lsn)
	var changes []schema.TableChange
	for _, target := range targets {
		if !target.Table.HasRename(cmp.Or(log.GetState().Relations.Get(target.Table.OID).Table, target.Table)) {
			changes = append(changes, schema.TableChange{After: &schema.SliceTable{Table: target.Table}})
		}
	}
	return encodePage(changes, offset), err
}

// DescribeLinks is DescribeBaseline for protocol.TargetsRequest.SelectsLinks.
func DescribeLinks(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN, offset int) (entry.Message, error) {
	_, targets, err := resolveSliceAt(ctx, log, publications, keepsPartitions, lsn)
	return encodePage(publication.DescribeLinks(targets), offset), err
}

// maxPageSize leaves room in protocol.MaxBodySize for the last change and for base64.
const maxPageSize = protocol.MaxBodySize / 2

// encodePage returns a SchemaChange message with the changes from offset on that fit in one response.
func encodePage(changes []schema.TableChange, offset int) entry.Message {
	changes = changes[min(max(offset, 0), len(changes)):]
	count := 0
	for size := 0; count < len(changes) && size < maxPageSize; count++ {
		size += len(schema.AppendTableChange(nil, changes[count]))
	}
	return entry.AppendSchemaChange(nil, changes[:count])
}

// ListTargets returns the names of the tables that receive the rows of publications at lsn. publications are in UTF-8.
// columnNames is as in protocol.TargetsRequest.
func ListTargets(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN, columnNames ...[]byte) ([]protocol.TableName, error) {
	_, targets, err := resolveSliceAt(ctx, log, publications, keepsPartitions, lsn)
	names := make([]protocol.TableName, 0, len(targets))
	for _, target := range targets {
		if len(columnNames) == 0 || slices.ContainsFunc(columnNames, func(name []byte) bool { return target.Table.FindColumn(string(name)) >= 0 }) {
			names = append(names, protocol.NewTableName(target.Table.Name))
		}
	}
	return names, err
}
