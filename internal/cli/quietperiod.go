package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pgfanout/internal/apply"
	"pgfanout/internal/apply/order"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
)

// The quiet period is the time without a transaction of the slice after which the publisher's writers count as stopped.
const (
	minQuietPeriod = 3 * time.Second
	maxQuietPeriod = 30 * time.Second
	// pauseHistoryTime limits the commits before the last one whose pauses count.
	pauseHistoryTime = time.Minute
	// historyStepBytes is the distance in WAL by which the search for them moves back.
	historyStepBytes = 64 << 20
)

// waitBeforeFence awaits all but the last minQuietPeriod of the quiet period, so that the applier is fenced only briefly, and the
// schema and the sequences are read at its end.
func (p *promotion) waitBeforeFence(ctx context.Context) error {
	if p.publisher == nil || p.isForced {
		return nil
	}
	conn, err := p.publisher.ConnectSubscriber(ctx, p.subscription)
	if err != nil {
		return err
	}
	inspected, err := apply.Inspect(ctx, conn, p.subscription.Name)
	sqlconn.Close(conn)
	if inspected == nil {
		return err
	}
	return p.waitForQuietPeriod(ctx, inspected.State, minQuietPeriod)
}

// waitForQuietPeriod returns remainingTime before the slice's last transaction is as old as the quiet period, by the publisher's clock.
// It may fail earlier for a further transaction.
func (p *promotion) waitForQuietPeriod(ctx context.Context, state *order.State, remainingTime time.Duration) error {
	var now time.Time
	if err := p.publisher.Conn.QueryRow(ctx, "SELECT pg_catalog.clock_timestamp()").Scan(&now); err != nil {
		return err
	}
	position := state.Position
	startTime := time.Now().Add(-min(max(0, now.Sub(position.Anchor.Time.ToTime())), maxQuietPeriod))
	if time.Since(startTime) >= maxQuietPeriod {
		return nil
	}
	if p.quietPeriod == 0 && !p.isForced {
		p.quietPeriod = max(minQuietPeriod, min(2*findRepeatedPause(p.readCommitTimes(ctx, position)), maxQuietPeriod, cmp.Or(p.timeout, maxQuietPeriod)))
	}
	period := max(minQuietPeriod, p.quietPeriod)
	for period-time.Since(startTime) > minQuietPeriod {
		if err := cmp.Or(task.Sleep(ctx, time.Second), p.checkLaterTransactions(ctx, state)); err != nil {
			return err
		}
	}
	return task.Sleep(ctx, period-remainingTime-time.Since(startTime))
}

// readCommitTimes returns the times of the slice's last commits up to position, as far as a relay retains them, the
// credential may read them, and that takes at most minQuietPeriod.
func (p *promotion) readCommitTimes(ctx context.Context, position pg.Position) (times []time.Time) {
	relays, latest, err := p.waitForLatestRelay(ctx)
	if err != nil {
		return nil // checkLaterTransactions reports it
	}
	ctx, cancel := context.WithTimeout(ctx, minQuietPeriod)
	defer cancel()
	selected := relayset.LogRange{StartLSN: position.LSN}
	for isComplete := false; err == nil && !isComplete && selected.StartLSN > latest.Relay.FloorLSN; {
		selected = relayset.LogRange{StartLSN: max(latest.Relay.FloorLSN, selected.StartLSN-min(selected.StartLSN, historyStepBytes)), EndLSN: selected.StartLSN}
		var earlierTimes []time.Time
		_, err = relays.ReadCommits(ctx, p.subscription.Publications, selected, nil, func(header *entry.Header) error {
			if commitTime := header.Time.ToTime(); position.Anchor.Time.ToTime().Sub(commitTime) <= pauseHistoryTime {
				earlierTimes = append(earlierTimes, commitTime)
			} else {
				isComplete = true
			}
			return nil
		})
		if err == nil { // the unread rest of a step would seem a pause
			times = append(earlierTimes, times...)
		}
	}
	return times
}

// findRepeatedPause returns the second longest interval between commitTimes, or 0. A single pause, as before an operator's
// last statement, is no sign of a periodic writer.
func findRepeatedPause(commitTimes []time.Time) time.Duration {
	pauses := []time.Duration{0, 0}
	for index := 1; index < len(commitTimes); index++ {
		pauses = append(pauses, commitTimes[index].Sub(commitTimes[index-1]))
	}
	slices.Sort(pauses)
	return pauses[len(pauses)-2]
}
