package check

import (
	"context"
	"fmt"
)

// checkUnloggedPartitions is checkOmittedPartitions for the partitions that are published under their own names.
func (c *checker) checkUnloggedPartitions(ctx context.Context, s *subscriber) error {
	partitions, err := c.publisher.ListUnloggedPartitions(ctx, s.Subscription, s.targets)
	for _, partition := range partitions {
		c.addEncodedFinding(SeverityWarning, fmt.Sprintf("partition %s is unlogged, so its rows are not replicated", partition.TableName), "on the publisher: "+partition.RemedySQL)
	}
	return err
}
