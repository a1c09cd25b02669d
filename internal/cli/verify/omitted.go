package verify

import (
	"context"
	"encoding/binary"
	"fmt"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/internal/publication"
)

// visitUnloggedPartitions calls report for each published.UnloggedPartition that has rows.
func visitUnloggedPartitions(ctx context.Context, publisher *published.Publisher, subscription *config.Subscription, report func(*Result) error) error {
	targets, err := publisher.ResolveTargets(subscription)
	if err != nil {
		return err
	}
	partitions, err := publisher.ListUnloggedPartitions(ctx, subscription, targets)
	for _, partition := range partitions {
		result := &Result{
			Subscription: subscription.Name, Table: publisher.DecodeText(partition.String()), Differences: []Difference{},
			Note: "it is an unlogged partition; on the publisher, run: " + publisher.DecodeText(partition.RemedySQL),
		}
		if result.OmittedCount, err = partition.CountRows(ctx, publisher.Conn); err != nil {
			return fmt.Errorf("table %s: %w", result.Table, err)
		}
		if result.OmittedCount > 0 {
			if err = report(result); err != nil {
				return err
			}
		}
	}
	return err
}

// countOmittedRows sets Result.OmittedCount. Those rows are not compared, because no change would follow a repaired one.
func (c *comparison) countOmittedRows(ctx context.Context, target *publication.Target) error {
	omitted, err := published.FindOmittedPartitions(ctx, c.publisher.Conn, target)
	if len(omitted.OIDs) == 0 {
		return err
	}
	source, err := target.BuildLeafSource(ctx, c.publisher.Conn, omitted.OIDs)
	if err != nil {
		return err
	}
	err = c.publisherSide.runQuery(ctx, "SELECT count(*) FROM "+source, func(values [][]byte) error {
		if c.result.OmittedCount = int64(binary.BigEndian.Uint64(values[0])); c.result.OmittedCount > 0 {
			c.result.Note = "they are in unlogged or foreign partitions; on the publisher, run: " + c.publisher.DecodeText(omitted.RemedySQL)
		}
		return nil
	})
	// A foreign-data wrapper can raise any code. Its failure does not affect the comparison of the other partitions.
	if !omitted.HasForeign || sqlconn.GetErrorCode(err) == "" || c.publisher.Conn.IsClosed() || sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		return err
	}
	c.result.HasUnreadablePartition = true
	c.result.Note = c.publisher.DecodeText(fmt.Sprintf("a foreign partition, whose rows are not replicated, cannot be read: %v; "+
		"let the role of the publisher's dsn read it, as with CREATE USER MAPPING, or run on the publisher: %s", err, omitted.RemedySQL))
	c.publisherSide.source, err = target.BuildUnionSource(ctx, c.publisher.Conn)
	return err
}
