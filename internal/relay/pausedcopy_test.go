package relay_test

import (
	"context"
	"testing"

	"pgfanout/testbed/topology"
)

func TestPausedRelayDoesNotBlockDDLOnThePublisher(t *testing.T) {
	t.Parallel()
	options := newItemOptions("copy")
	// The rows are compressed, so one range exceeds all buffers between the publisher and the applier.
	options.PublisherSQL += "; INSERT INTO item (payload) SELECT repeat(md5(id::text), 3000) FROM generate_series(1, 2000) id"
	options.Subscriptions[0].Keys = topology.Keys{"max_copy_rate": "128KiB"}
	top := topology.CreateForTest(t, options)
	requireNoError(t, top.Relays[0].Start())
	requireNoError(t, top.Subscribers[0].Applier.Start())
	const requireLockSQL = `SELECT 1 / count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation = 'item'::regclass AND starts_with(query, 'COPY')`
	defer top.Relays[0].Resume()
	waitUntil(t, func(ctx context.Context) error {
		top.Relays[0].Resume()
		if err := top.Publisher.Exec(ctx, requireLockSQL); err != nil {
			return err
		}
		top.Relays[0].Pause()
		return top.Publisher.Exec(ctx, requireLockSQL)
	})
	top.Publisher.MustExec(t, "SET lock_timeout = '30s'; ALTER TABLE item ADD note text")
}
