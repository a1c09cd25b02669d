package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/hosts"
)

const (
	scanBufferSize = 256 << 10
	// maxRetainedFileCount limits the segments that wait on disk for the decoder. The others are restored again.
	maxRetainedFileCount = 4
)

var digestSeed = maphash.MakeSeed()

// chainError reports segments that must not be decoded. The scan cannot continue after it. It quotes its cause instead
// of wrapping it, because the relay would take that for an error of the publisher's own WAL.
type chainError struct{ error }

// scan reads ahead of the decoder, until it reaches the WAL that the publisher still has.
// startLSN <= verifiedLSN <= nextLSN.
type scan struct {
	evidence
	options  Options
	primary  hosts.Primary
	startLSN pg.LSN
	nextLSN  pg.LSN // the start of a segment, unless it is startLSN
	// isComplete is true if the publisher's WAL has continued the archive at verifiedLSN.
	isComplete bool
	startedAt  time.Time

	reader  *wal.Reader
	batch   wal.Batch
	buffer  []byte
	digests map[pg.LSN]uint64   // by the start of each segment that has been read
	files   map[pg.LSN]*os.File // likewise, for some of them
}

func newScan(options Options, request Request) (*scan, error) {
	status := request.Primary.Status
	s := &scan{
		options: options, primary: request.Primary, startLSN: request.StartLSN, nextLSN: request.StartLSN, startedAt: time.Now(),
		evidence: evidence{majorVersion: status.MajorVersion, verifiedLSN: request.StartLSN},
		buffer:   make([]byte, scanBufferSize), digests: map[pg.LSN]uint64{}, files: map[pg.LSN]*os.File{},
	}
	// If the publisher was restored to an earlier state, the archive continues the relay's data without any record of a restart.
	if !request.IsFollowing {
		s.lastRestart = newRestartPoint(request.StartLSN, status.StartTime.ToTime())
	}
	var err error
	s.reader, err = wal.NewReader(hosts.GetCluster(status), wal.Cursor{LSN: request.StartLSN})
	return s, err
}

func (s *scan) getSegmentStart(lsn pg.LSN) pg.LSN {
	return lsn - lsn%pg.LSN(s.primary.Status.SegmentSize)
}

// getFileTimeline uses the primary's history. An archived history file, or the file of another timeline, may be a clone's.
func (s *scan) getFileTimeline(lsn pg.LSN) pg.TimelineID {
	timeline, _ := s.primary.History.FindSegmentFiles(lsn, s.primary.Status.SegmentSize)
	return timeline
}

func (s *scan) getSegmentName(lsn pg.LSN) string {
	return formatSegmentName(s.primary.Status.ToServerTimeline(s.getFileTimeline(lsn)), lsn, s.primary.Status.SegmentSize)
}

// advance makes one step. It can be repeated after any error but a chainError.
func (s *scan) advance(ctx context.Context) error {
	if s.lastCommit != (commit{}) {
		known, err := readCommitTimestamp(ctx, s.primary.Host, s.lastCommit.xid)
		if err != nil {
			return err
		}
		if err := s.compareCommit(known); err != nil {
			return chainError{fmt.Errorf("archived segment %s is a clone's: %w; replace it with the publisher's segment", s.getSegmentName(s.nextLSN-1), err)}
		}
		return nil
	}
	// The caller has found that the publisher lacks the first segment.
	if s.nextLSN != s.startLSN {
		if err := s.joinPublisher(ctx); !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedFile) {
			return err
		}
	}
	return s.scanSegment(ctx)
}

// restoreSegment returns the segment that holds lsn, and its digest.
func (s *scan) restoreSegment(ctx context.Context, lsn pg.LSN) (*os.File, uint64, error) {
	file, err := s.options.Command.restoreSegment(ctx, s.options.Directory, s.getSegmentName(lsn), s.primary.Status.SegmentSize)
	if err != nil {
		return nil, 0, err
	}
	var digest maphash.Hash
	digest.SetSeed(digestSeed)
	if _, err := io.Copy(&digest, file); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, digest.Sum64(), nil
}

func (s *scan) scanSegment(ctx context.Context) error {
	file, digest, err := s.restoreSegment(ctx, s.nextLSN)
	if err != nil {
		return err
	}
	segmentLSN := s.getSegmentStart(s.nextLSN)
	endLSN := segmentLSN + pg.LSN(s.primary.Status.SegmentSize)
	s.reader.SetTimeline(s.getFileTimeline(segmentLSN))
	for err == nil && s.nextLSN < endLSN {
		data := s.buffer[:min(scanBufferSize, endLSN-s.nextLSN)]
		if _, err = file.ReadAt(data, int64(s.nextLSN-segmentLSN)); err == nil {
			err = s.reader.ReadBatch(&s.batch, s.nextLSN, data)
		}
		if err == nil {
			err = s.addRecords(s.batch.Records)
			s.nextLSN += pg.LSN(len(data))
		}
	}
	if err != nil {
		return chainError{errors.Join(fmt.Errorf("archived segment %s does not continue the WAL before it, so it or an earlier one is damaged or another server's: %s",
			s.getSegmentName(segmentLSN), err.Error()), file.Close())}
	}
	s.digests[segmentLSN] = digest
	if len(s.files) >= maxRetainedFileCount {
		return file.Close()
	}
	s.files[segmentLSN] = file
	return nil
}

// joinPublisher completes the scan if the publisher has the WAL at nextLSN. The first record that ends in that WAL must continue the archive.
func (s *scan) joinPublisher(ctx context.Context) error {
	lsn := s.nextLSN
	for isJoined := false; !isJoined; {
		timeline := s.getFileTimeline(lsn)
		stream, err := s.primary.StartWALStream(ctx, timeline, lsn)
		if err != nil && lsn == s.nextLSN {
			return err
		}
		if err == nil {
			s.reader.SetTimeline(timeline)
			isJoined, err = s.readUntilRecord(io.LimitReader(stream, s.primary.Status.SegmentSize), lsn)
			stream.Close()
		}
		if errors.Is(err, wal.ErrInvalid) {
			return chainError{fmt.Errorf("the publisher's WAL does not continue archived segment %s, so that is another server's: %s", s.getSegmentName(s.nextLSN-1), err.Error())}
		} else if err != nil {
			return chainError{fmt.Errorf("compare the archive with the publisher's WAL: %s", err.Error())}
		}
		lsn += pg.LSN(s.primary.Status.SegmentSize)
	}
	if err := s.finishChain(s.nextLSN, s.options.TrustedLSN); err != nil {
		return chainError{err}
	}
	s.isComplete = true
	return nil
}

func (s *scan) readUntilRecord(source io.Reader, lsn pg.LSN) (hasRecord bool, err error) {
	for !hasRecord && err == nil {
		var size int
		if size, err = source.Read(s.buffer); errors.Is(err, io.EOF) && size == 0 && lsn == s.getSegmentStart(lsn) {
			return false, nil
		}
		err = errors.Join(err, s.reader.ReadBatch(&s.batch, lsn, s.buffer[:size]))
		hasRecord, lsn = len(s.batch.Records) > 0, lsn+pg.LSN(size)
	}
	return hasRecord, err
}

// readVerified copies WAL from lsn, which is below verifiedLSN. It closes the earlier segments.
func (s *scan) readVerified(ctx context.Context, dst []byte, lsn pg.LSN) (int, error) {
	segmentLSN := s.getSegmentStart(lsn)
	s.closeFiles(segmentLSN)
	if s.files[segmentLSN] == nil {
		file, digest, err := s.restoreSegment(ctx, lsn)
		if err != nil {
			return 0, err
		}
		if digest != s.digests[segmentLSN] {
			s.verifiedLSN = s.startLSN
			return 0, chainError{errors.Join(fmt.Errorf("archived segment %s has changed since it was verified", s.getSegmentName(lsn)), file.Close())}
		}
		s.files[segmentLSN] = file
	}
	endLSN := min(s.verifiedLSN, segmentLSN+pg.LSN(s.primary.Status.SegmentSize))
	return s.files[segmentLSN].ReadAt(dst[:min(pg.LSN(len(dst)), endLSN-lsn)], int64(lsn-segmentLSN))
}

// closeFiles frees the segments that start below lsn.
func (s *scan) closeFiles(lsn pg.LSN) {
	for segmentLSN, file := range s.files {
		if segmentLSN < lsn {
			_ = file.Close() // it is read-only
			delete(s.files, segmentLSN)
		}
	}
}
