package stream

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// ListTargets returns the names of the tables that receive the rows of publications at lsn. publications are in UTF-8.
func ListTargets(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, lsn pg.LSN) ([]protocol.TableName, error) {
	encodedPublications, err := publication.EncodeNames(log.GetState(), publications)
	if err != nil {
		return nil, err
	}
	state, err := (&Options{Log: log, Publications: encodedPublications, KeepsPartitions: keepsPartitions}).readState(ctx, lsn)
	if err != nil {
		return nil, err
	}
	targets, _ := publication.ResolveSlice(state, encodedPublications) // the stream reports a missing publication
	names := make([]protocol.TableName, len(targets))
	for index, target := range targets {
		names[index] = protocol.NewTableName(target.Table.Name)
	}
	return names, nil
}
