package stream

import (
	"context"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
)

// ListRenames returns the result of protocol.Client.ListRenames. It reads at least one buffer of the log, and stops
// between two entries once deadline has passed. The log must reach request.EndLSN.
func ListRenames(ctx context.Context, log *changelog.Log, publications []string, keepsPartitions bool, request protocol.RenamesRequest, deadline time.Time) (protocol.Renames, error) {
	state, targets, err := resolveSliceAt(ctx, log, publications, keepsPartitions, request.LSN)
	if err != nil {
		return protocol.Renames{}, err
	}
	unrenamed := map[pg.OID]*schema.Table{}
	for _, table := range publication.ListNamedTables(state, targets) {
		unrenamed[table.OID] = table
	}
	source, err := OpenCursor(ctx, logSource{Log: log, keepsRowBlocks: true}, max(request.LSN, request.ResumeLSN))
	if err != nil {
		return protocol.Renames{}, err
	}
	defer source.Close()
	var renames protocol.Renames
	for {
		messages, err := source.read(ctx, request.EndLSN)
		if messages == nil {
			return renames, err
		}
		for len(messages) > 0 {
			var message entry.Message
			if message, messages, err = entry.CutMessage(messages); err != nil {
				return renames, err
			} else if message.GetKind() != entry.MessageSchema {
				continue
			}
			change, err := entry.ParseSchema(message)
			if err != nil {
				return renames, err
			}
			for _, relation := range change.Relations {
				if earlier := unrenamed[relation.Table.OID]; earlier != nil && earlier.HasRename(relation.Table) {
					renames.Tables = append(renames.Tables, protocol.NewTableName(earlier.Name))
					delete(unrenamed, earlier.OID)
				}
			}
		}
		if !source.isInEntry && time.Now().After(deadline) {
			renames.ResumeLSN = source.position
			return renames, nil
		}
	}
}
