package check

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// measureFlushTime returns the median time that a WAL flush adds to a commit. Each sample commits
// an empty logical message, which writes WAL but no data.
func measureFlushTime(ctx context.Context, conn *pgx.Conn) (time.Duration, error) {
	const sampleCount = 21
	var medians [2]time.Duration
	for index, mode := range []string{"off", "local"} {
		if _, err := conn.Exec(ctx, "SET synchronous_commit = "+mode); err != nil {
			return 0, err
		}
		samples := make([]time.Duration, sampleCount)
		for sample := range samples {
			start := time.Now()
			if _, err := conn.Exec(ctx, "SELECT pg_logical_emit_message(true, 'pgfanout', '')"); err != nil {
				return 0, err
			}
			samples[sample] = time.Since(start)
		}
		slices.Sort(samples)
		medians[index] = samples[sampleCount/2]
	}
	return max(medians[1]-medians[0], 10*time.Microsecond), nil
}

// describeFlushLimit returns the end of the summary. Each verdict costs one flush, in series.
func (c *checker) describeFlushLimit(ctx context.Context, conn *pgx.Conn, s *subscriber) string {
	if !s.IsTwoPhase() {
		return ""
	}
	flushTime, err := measureFlushTime(ctx, conn)
	if err != nil {
		c.addEncodedFinding(SeverityWarning, "cannot measure the subscriber's flush time: "+err.Error(), "")
		return ""
	}
	return fmt.Sprintf("; a flush takes %.2f ms, which allows %d two-phase commits a second", flushTime.Seconds()*1000, time.Second/flushTime)
}
