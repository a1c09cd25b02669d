// Package pace measures lag at rates that no test publisher can commit.
//
// Record lets a real publisher run a load at whatever rate it can, while replication is stopped, and
// commits probe rows in between. Release then puts a proxy before the publisher, which passes that WAL
// to all replication connections by one clock, at a chosen number of transactions a second. A probe
// row's lag counts from the moment at which the WAL before its commit record is released.
package pace

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
)

// markDistance is the least number of commits between two marks: 10 ms at 40,000 a second.
const markDistance = 400

// Mark is a probe row of a recording.
type Mark struct {
	ProbeID int64 `json:"probe_id"`
	// LSN lies between the row's WAL record and its commit record.
	LSN pg.LSN `json:"lsn"`
	// CommitCount is the number of the load's commits before the row.
	CommitCount int64 `json:"commit_count"`
}

// Record runs a load to its end and returns its marks. It calls report once a second.
func Record(ctx context.Context, options load.Options, report func(load.Counts)) ([]Mark, error) {
	conn, err := pgx.Connect(ctx, options.DSN)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, options.Workload.UnprunedSQL); err != nil {
		return nil, err
	}
	generator, err := load.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	go generator.ReportEverySecond(report)
	// An interrupted load is a shorter recording.
	marks, err := commitMarks(context.WithoutCancel(ctx), conn, generator)
	_, loadErr := generator.Stop()
	return marks, errors.Join(err, loadErr)
}

func commitMarks(ctx context.Context, conn *pgx.Conn, generator *load.Generator) ([]Mark, error) {
	var marks []Mark
	for {
		commitCount := generator.GetCounts().Committed
		if len(marks) == 0 || commitCount >= marks[len(marks)-1].CommitCount+markDistance {
			id, lsn, err := probe.CommitWithLSN(ctx, conn)
			if err != nil {
				return nil, err
			}
			marks = append(marks, Mark{ProbeID: id, LSN: lsn, CommitCount: commitCount})
		}
		select {
		case <-generator.Done():
			return marks, nil
		case <-time.After(time.Millisecond):
		}
	}
}
