// Package snapshot exports a snapshot of the publisher that contains exactly the commits below an LSN, without a logical slot.
//
// Commits become visible out of LSN order, so a snapshot may correspond to no LSN. Each attempt therefore exports several
// snapshots from one READ COMMITTED transaction, waits until the change log has every commit that they can contain, and
// compares them with the log. A snapshot is exact if no visible commit follows an invisible one. No step waits for an open or
// prepared transaction.
package snapshot

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/task"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/relay/pgoutput/wire"
)

const (
	// maxCandidateCount limits the snapshots of one attempt. The first attempt has one, and each further attempt four times as many.
	maxCandidateCount = 64
	// searchTimeout limits the attempts after the first, which reads the log since the start of the oldest transaction.
	searchTimeout = 30 * time.Second
	// retryDelay follows an attempt with maxCandidateCount snapshots.
	retryDelay = 50 * time.Millisecond
)

// Snapshot is an exported snapshot with exactly the commits whose records start below ConsistentLSN.
type Snapshot struct {
	Name          string
	ConsistentLSN pg.LSN
	AttemptCount  int
}

// Source is the change log of the server on which a snapshot is taken.
type Source struct {
	Log *changelog.Log
	// OldestActiveLSN is retained in Log. Every commit below it is visible.
	OldestActiveLSN pg.LSN
	// Synchronize returns when Log has all WAL that existed at the call.
	Synchronize func(context.Context) error
}

// Exporter spares each search the part of the log that earlier searches have found visible. It is safe for concurrent use.
type Exporter struct {
	mutex      sync.Mutex // guards the fields below
	log        *changelog.Log
	visibleLSN pg.LSN // every commit of log below it is visible
}

// raiseVisibleLSN returns the highest lsn that it has received for log.
func (e *Exporter) raiseVisibleLSN(log *changelog.Log, lsn pg.LSN) pg.LSN {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.log != log {
		e.log, e.visibleLSN = log, 0
	}
	e.visibleLSN = max(e.visibleLSN, lsn)
	return e.visibleLSN
}

// Export leaves conn in the transaction that holds the snapshot. ConsistentLSN is not below that of any earlier snapshot of any
// relay. A built-in subscriber relies on that: a table's slot must not end its stream below the start of the subscription's slot.
func (e *Exporter) Export(ctx context.Context, conn *pgx.Conn, source Source) (Snapshot, error) {
	if err := source.Synchronize(ctx); err != nil {
		return Snapshot{}, err
	}
	minLSN := source.Log.GetEnd().LSN
	var deadline time.Time
	for attemptCount, candidateCount := 1, 1; ; attemptCount, candidateCount = attemptCount+1, min(4*candidateCount, maxCandidateCount) {
		startLSN := e.raiseVisibleLSN(source.Log, source.OldestActiveLSN)
		candidates, err := takeCandidates(ctx, conn, candidateCount)
		if err == nil {
			err = compareCandidates(ctx, source, startLSN, candidates)
		}
		if err == nil {
			err = conn.Ping(ctx) // after a restart of the server, the log may have continued with another history
		}
		if err != nil {
			return Snapshot{}, err
		}
		latest := candidates[len(candidates)-1]
		e.raiseVisibleLSN(source.Log, latest.invisibleLSN)
		for _, found := range candidates {
			if found.isExact() && found.invisibleLSN >= minLSN {
				return Snapshot{Name: found.name, ConsistentLSN: found.invisibleLSN, AttemptCount: attemptCount}, nil
			}
		}
		if attemptCount == 1 {
			deadline = time.Now().Add(searchTimeout)
		} else if time.Now().After(deadline) {
			return Snapshot{}, wire.NewError(sqlconn.CodeLockNotAvailable,
				"no snapshot corresponded to an LSN within %s: the commit at LSN %s is not yet visible on the publisher", searchTimeout, latest.invisibleLSN)
		}
		if _, err = conn.Exec(ctx, "ROLLBACK"); err == nil && candidateCount == maxCandidateCount {
			err = task.Sleep(ctx, retryDelay)
		}
		if err != nil {
			return Snapshot{}, err
		}
	}
}

// takeCandidates returns snapshots of which each contains the commits of the earlier ones.
func takeCandidates(ctx context.Context, conn *pgx.Conn, count int) (candidates candidateList, err error) {
	_, err = conn.Exec(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
	for err == nil && len(candidates) < count {
		var next candidate
		var text string
		if err = conn.QueryRow(ctx, "SELECT pg_export_snapshot(), pg_current_snapshot()::text").Scan(&next.name, &text); err == nil {
			next.xids, err = pg.ParseSnapshot(text)
		}
		candidates = append(candidates, next)
	}
	if err != nil {
		return nil, fmt.Errorf("export a snapshot: %w", err)
	}
	return candidates, nil
}

// compareCandidates passes all commits from startLSN on that the candidates can contain to them.
func compareCandidates(ctx context.Context, source Source, startLSN pg.LSN, candidates candidateList) error {
	if err := source.Synchronize(ctx); err != nil {
		return err
	}
	endLSN := source.Log.GetEnd().LSN
	for index := range candidates {
		candidates[index].invisibleLSN = endLSN
	}
	reader, err := source.Log.NewReader(ctx, startLSN)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.KeepRowBlocks()
	var header entry.Header
	for readLSN := startLSN; readLSN < endLSN && err == nil; {
		var messages []byte
		if messages, err = reader.Next(ctx); err != nil {
			return err
		}
		err = entry.ForEachMessage(messages, func(message entry.Message) error {
			if message.GetKind() == entry.MessageEnd {
				readLSN = header.EndLSN
			}
			return candidates.observeMessage(&header, message)
		})
	}
	return err
}
