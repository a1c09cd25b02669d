// Package archive reads the WAL that the publisher has removed, through restore_command.
//
// A clone of the publisher can archive segments under the same names, system identifier and timeline, so a scan
// checks each segment before the decoder receives it. The records must form one valid chain from the relay's
// position, and the chain is released up to the later of these positions:
//
//   - A commit whose time equals the publisher's pg_xact_commit_timestamp. Any other time stops the scan.
//   - The start of the publisher's own WAL, if that continues the chain and no branchPoint follows the last
//     such commit. trusted_archive_lsn accepts branch points.
//
// Every failure is repeated, because an exit code does not distinguish a gap from an outage of the archive.
// journal/decisions/wal-archive.md has the limits of this evidence.
package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/relay/hosts"
)

// DirectoryName is the subdirectory of data_directory in which restore_command creates its files.
const DirectoryName = "pgfanout.archive"

// A failed command is repeated after minRetryDelay, and a failed scan after its own duration, within these limits.
const (
	minRetryDelay = 2 * time.Second
	maxRetryDelay = time.Minute
)

// ErrEnd reports that the publisher's own WAL continues the archive.
var ErrEnd = errors.New("end of the archived WAL")

// ErrUnavailable matches every failure of a Stream.
var ErrUnavailable = errors.New("the publisher has removed WAL that the relay needs, and the archive cannot replace it")

// Options configures an Archive.
type Options struct {
	Command    Command
	TrustedLSN pg.LSN // trusted_archive_lsn
	Directory  string
	Logger     *slog.Logger
	// OnProgress receives the current activity. It is not called while an earlier failure is being repeated.
	OnProgress func(activity string)
}

// Archive retains its scan between streams. It and its streams must be used by one goroutine at a time.
type Archive struct {
	options  Options
	failures *task.FailureLog
	scan     *scan // nil if none is in progress

	// lastErr is returned instead of any restore until retryAt. The work at failedLSN has not succeeded since.
	lastErr   error
	retryAt   time.Time
	failedLSN pg.LSN
}

// New returns nil if options has no command.
func New(options Options) *Archive {
	if options.Command == "" {
		return nil
	}
	_ = os.RemoveAll(options.Directory) // a killed process leaves the files of its last command; they only occupy space
	return &Archive{options: options, failures: task.NewFailureLog(options.Logger, "run restore_command")}
}

// Reset frees the restored files and forgets the last failure. It does nothing on a nil Archive.
func (a *Archive) Reset() {
	if a != nil {
		a.closeScan()
		a.lastErr, a.failedLSN = nil, 0
	}
}

func (a *Archive) closeScan() {
	if a.scan != nil {
		a.scan.closeFiles(math.MaxUint64)
		a.scan = nil
	}
}

// Request describes a Stream.
type Request struct {
	Primary hosts.Primary
	// StartLSN is the start of a record that Primary has removed.
	StartLSN pg.LSN
	// IsFollowing is true if the relay's data has been checked against this incarnation of Primary.
	IsFollowing bool
}

// Stream reads verified WAL.
type Stream struct {
	archive *Archive
	request Request
	nextLSN pg.LSN
}

// Open returns a stream, which ends the use of any earlier one.
func (a *Archive) Open(request Request) *Stream {
	s := a.scan
	isUsable := s != nil && s.primary.Host == request.Primary.Host && s.primary.Status.GetIncarnation() == request.Primary.Status.GetIncarnation() &&
		(request.StartLSN == s.startLSN || s.verifiedLSN > s.startLSN && s.getSegmentStart(s.startLSN) <= request.StartLSN && request.StartLSN <= s.verifiedLSN)
	if !isUsable {
		a.closeScan()
	}
	return &Stream{archive: a, request: request, nextLSN: request.StartLSN}
}

// Read copies the next bytes to dst. It returns ErrEnd after the last.
func (s *Stream) Read(ctx context.Context, dst []byte) (int, error) {
	a := s.archive
	if a.lastErr != nil && time.Now().Before(a.retryAt) {
		return 0, a.lastErr
	}
	if _, isChainError := errors.AsType[chainError](a.lastErr); isChainError {
		a.closeScan() // the operator may have replaced any of its segments
	}
	a.lastErr = nil
	size, workLSN, err := s.readVerified(ctx, dst)
	s.nextLSN += pg.LSN(size)
	if err == nil || errors.Is(err, ErrEnd) {
		return size, err
	}
	return size, a.recordFailure(ctx, err, workLSN)
}

// readVerified also returns the position of its last step.
func (s *Stream) readVerified(ctx context.Context, dst []byte) (size int, workLSN pg.LSN, err error) {
	a := s.archive
	if a.scan == nil {
		if a.scan, err = newScan(a.options, s.request); err != nil {
			a.scan = nil
			return 0, s.nextLSN, err
		}
	}
	for s.nextLSN >= a.scan.verifiedLSN {
		if a.scan.isComplete {
			a.Reset()
			return 0, s.nextLSN, ErrEnd
		}
		workLSN = a.scan.nextLSN
		a.reportProgress("verifying", workLSN)
		if err := a.scan.advance(ctx); err != nil {
			return 0, max(workLSN, a.scan.nextLSN), err
		}
		if a.scan.isComplete {
			a.failedLSN = 0
		}
	}
	a.reportProgress("decoding", s.nextLSN)
	size, err = a.scan.readVerified(ctx, dst, s.nextLSN)
	return size, s.nextLSN, err
}

func (a *Archive) reportProgress(verb string, lsn pg.LSN) {
	if lsn > a.failedLSN {
		a.options.OnProgress(fmt.Sprintf("the publisher has removed WAL that the relay needs, so it is %s archived segment %s", verb, a.scan.getSegmentName(lsn)))
	}
}

func (a *Archive) recordFailure(ctx context.Context, cause error, lsn pg.LSN) error {
	delay := minRetryDelay
	_, isChainError := errors.AsType[chainError](cause)
	switch {
	case ctx.Err() != nil && isChainError:
		a.closeScan()
		fallthrough
	case ctx.Err() != nil:
		return ctx.Err()
	case isChainError:
		delay = min(max(delay, time.Since(a.scan.startedAt)), maxRetryDelay)
	}
	if failed, isCommandError := errors.AsType[*CommandError](cause); isCommandError {
		a.failures.Record(fmt.Errorf("%w; its output: %s", failed, failed.Output))
		cause = fmt.Errorf("%w; the relay's log has its output", cause)
	}
	a.lastErr, a.retryAt, a.failedLSN = fmt.Errorf("%w: %w", ErrUnavailable, cause), time.Now().Add(delay), lsn
	return a.lastErr
}
