package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/sqlconn"
)

// ErrSuperseded reports that another applier has started for the subscription.
var ErrSuperseded = errors.New("another applier has taken over the subscription")

var errSessionEnded = errors.New("the connection that read the subscriber's state has ended")

// Epoch orders the starts of a subscription's appliers. A counter would repeat its values after a
// restore or a failover of the subscriber, so an epoch is the subscriber's time in microseconds, or
// exceeds the previous one by a random amount if that clock is behind.
type Epoch int64

const maxEpochIncrement = 1_000_000

// terminationTimeout is how long an applier waits for a terminated backend before its session fails with that cause.
const terminationTimeout = 5 * time.Second

// StartSession joins the store's own connection, and lets others join for as long as that lasts.
func (s *Store) StartSession(ctx context.Context, epoch Epoch) error {
	s.sessionLockKey = s.ID.getLockKey(lockFence, 1+rand.Int64N(1<<lockValueBits-1))
	key := s.ID.getLockKey(lockFence, 0)
	var canJoin bool
	err := s.Conn.QueryRow(ctx, "SELECT "+positionsFileSQL+"::text, pg_catalog.pg_try_advisory_xact_lock_shared($2) FROM pg_catalog.pg_advisory_lock($1)",
		s.sessionLockKey, key).Scan(&s.positionsFile, &canJoin)
	// An earlier applier that was paused or cut off in its recovery would keep the fence. Unlike an operator's command, it has also joined.
	if err == nil && !canJoin {
		_, err = s.terminateLockHolders(ctx, lockKeyExpression+" = $1 AND (SELECT epoch FROM pgfanout.subscriptions WHERE id = $2) <= $3", key, s.ID, epoch)
	}
	if err != nil {
		return err
	}
	return s.Join(ctx, s.Conn, epoch)
}

// Join takes the fence lock on a connection, then checks that no later applier has started and that
// the store's own connection is still open. If it is not, an operator's command, a crash or a failover
// may have changed the state that the session has read.
func (s *Store) Join(ctx context.Context, conn *pgx.Conn, epoch Epoch) error {
	_, err := conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_lock_shared($1), pg_catalog.set_config('pgfanout.positions_file', $2, false)",
		s.ID.getLockKey(lockFence, 0), s.positionsFile)
	if err != nil {
		return err
	}
	var current Epoch
	var isSessionLockFree bool
	err = conn.QueryRow(ctx, "SELECT epoch, pg_catalog.pg_try_advisory_xact_lock_shared($2) FROM pgfanout.subscriptions WHERE id = $1",
		s.ID, s.sessionLockKey).Scan(&current, &isSessionLockFree)
	switch {
	case err != nil:
		return err
	case current > epoch:
		return ErrSuperseded
	case isSessionLockFree && conn != s.Conn:
		return errSessionEnded
	}
	return nil
}

// Detach exempts a connection that has joined from the fences of its own epoch. It must commit no row of a replicated table until it joins again.
func (s *Store) Detach(ctx context.Context, conn *pgx.Conn, epoch Epoch) error {
	_, err := conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_unlock_shared($1) FROM pg_catalog.pg_advisory_lock_shared($2)", s.ID.getLockKey(lockFence, 0), s.getDetachedLockKey(epoch))
	return err
}

func (s *Store) getDetachedLockKey(epoch Epoch) int64 {
	return s.ID.getLockKey(lockDetached, int64(epoch)&lockValueMask)
}

// ClaimEpoch starts a new epoch, which supersedes all earlier appliers. It returns ErrSuperseded unless previous is nil or the
// stored epoch, so that a standby which was paused after its decision to take over does not supersede its successor.
func (s *Store) ClaimEpoch(ctx context.Context, previous *Epoch) (epoch Epoch, err error) {
	err = s.Conn.QueryRow(ctx, `UPDATE pgfanout.subscriptions
		SET epoch = greatest(epoch + $2, (extract(epoch FROM pg_catalog.clock_timestamp()) * 1000000)::int8)
		WHERE id = $1 AND epoch = coalesce($3, epoch) RETURNING epoch`, s.ID, 1+rand.Int64N(maxEpochIncrement), previous).Scan(&epoch)
	if previous != nil && errors.Is(err, pgx.ErrNoRows) {
		return 0, ErrSuperseded
	}
	return epoch, err
}

// Fence terminates all other connections of the subscription's appliers, except those that epoch has detached, and waits until they have
// exited, after which the state is stable. It holds the fence lock exclusively until Unfence.
//
// An applier passes its epoch, after StartSession. The epoch is stored again, because a subscriber that was
// restored from a backup has an older one. An operator's command passes 0.
func (s *Store) Fence(ctx context.Context, epoch Epoch) error {
	key := s.ID.getLockKey(lockFence, 0)
	terminationTimes := map[int32]time.Time{}
	for isLocked := false; ; {
		var current Epoch
		err := s.Conn.QueryRow(ctx, `SELECT CASE WHEN $3 THEN true ELSE pg_catalog.pg_try_advisory_lock($1) END, epoch, may_replace_rows, is_dropped
			FROM pgfanout.subscriptions WHERE id = $2`, key, s.ID, isLocked).Scan(&isLocked, &current, &s.MayReplaceRows, &s.IsDropped)
		switch {
		case err != nil:
			return err
		case epoch != 0 && current > epoch:
			return ErrSuperseded
		}
		pids, err := s.terminateLockHolders(ctx, lockKeyExpression+" = $1 OR "+lockKeyExpression+" BETWEEN $2 AND $3 AND "+lockKeyExpression+" <> $4",
			key, s.ID.getLockKey(lockDetached, 0), s.ID.getLockKey(lockDetached, lockValueMask), s.getDetachedLockKey(epoch))
		if err != nil {
			return err
		}
		if isLocked && len(pids) == 0 {
			_, err = s.Conn.Exec(ctx, "UPDATE pgfanout.subscriptions SET epoch = $2 WHERE id = $1 AND epoch < $2", s.ID, epoch)
			return err
		}
		slices.Sort(pids)
		for _, pid := range pids {
			if terminatedAt, exists := terminationTimes[pid]; !exists {
				terminationTimes[pid] = time.Now()
			} else if epoch != 0 && time.Since(terminatedAt) > terminationTimeout {
				return fmt.Errorf("process %d on the subscriber, a backend of an earlier session, has not exited %s after pg_terminate_backend; "+
					"the applier continues once it has", pid, terminationTimeout)
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// terminateLockHolders signals the other backends that share an advisory lock which satisfies condition, and returns their process IDs.
func (s *Store) terminateLockHolders(ctx context.Context, condition string, arguments ...any) ([]int32, error) {
	// A default role need not have the privileges of its login.
	rows, _ := s.Conn.Query(ctx, `SELECT (SELECT pg_catalog.set_config('role', 'none', true) FROM pg_catalog.pg_stat_get_activity(l.pid) WHERE NOT pg_catalog.pg_has_role(usesysid, 'USAGE')
			AND pg_catalog.pg_has_role(session_user, usesysid, 'USAGE')), pg_catalog.pg_terminate_backend(pid), pid FROM pg_catalog.pg_locks l
		WHERE `+advisoryLockCondition+` AND granted AND mode = 'ShareLock' AND pid <> pg_catalog.pg_backend_pid() AND (`+condition+")", arguments...)
	pids, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (pid int32, err error) {
		err = row.Scan(nil, nil, &pid)
		return pid, err
	})
	if err != nil {
		return nil, fmt.Errorf("terminate the previous applier's connections: %w", err)
	}
	return pids, nil
}

// Unfence lets further connections join.
func (s *Store) Unfence(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_unlock($1)", s.ID.getLockKey(lockFence, 0))
	return err
}

// RunWithLockTimeout limits the lock waits of run, and reports whether one has timed out. The holder of the fence needs it:
// DDL such as VACUUM FULL of pgfanout.markers can wait for a prepared transaction, which no other connection may end meanwhile.
func (s *Store) RunWithLockTimeout(ctx context.Context, run func() error) (hasTimedOut bool, err error) {
	if _, err = s.Conn.Exec(ctx, "SET lock_timeout = '2s'"); err != nil {
		return false, err
	}
	if err = run(); sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		hasTimedOut = true
		err = nil
	}
	_, resetErr := s.Conn.Exec(ctx, "SET lock_timeout = 0")
	return hasTimedOut, cmp.Or(err, resetErr)
}

// yieldFenceToDDL repeats run, a step of an operator's command, after each lock timeout. Meanwhile it releases the
// fence, so that the applier can roll back the prepared transactions for which the DDL waits.
func (s *Store) yieldFenceToDDL(ctx context.Context, run func() error) error {
	for {
		if hasTimedOut, err := s.RunWithLockTimeout(ctx, run); !hasTimedOut || err != nil {
			return err
		}
		if err := s.Unfence(ctx); err != nil {
			return err
		}
		if _, err := s.Conn.Exec(ctx, "DELETE FROM pgfanout.markers WHERE false"); err != nil {
			return err
		}
		if err := s.Fence(ctx, 0); err != nil {
			return err
		}
	}
}

// HasRunningApplier reports whether a connection has joined a session of the subscription.
func (s *Store) HasRunningApplier(ctx context.Context) (exists bool, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_locks l WHERE "+advisoryLockCondition+" AND "+lockKeyExpression+" = $1 AND granted AND mode = 'ShareLock')",
		s.ID.getLockKey(lockFence, 0)).Scan(&exists)
	return exists, err
}
