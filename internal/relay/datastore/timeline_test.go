package datastore

import (
	"errors"
	"log/slog"
	"math"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/hosts"
)

func TestLogIsFollowedOnlyAsFarAsAFingerprintProves(t *testing.T) {
	const segmentSize = 16 << 20
	const endLSN pg.LSN = 2 * segmentSize
	history := publisher.History{{Timeline: 1, EndLSN: math.MaxUint64}}
	primary := hosts.Primary{History: history, Status: publisher.HostStatus{IsPrimary: true, Timeline: 1, StartTime: 2, FlushLSN: 2 * endLSN, SegmentSize: segmentSize}}
	earlier := pg.Incarnation{Timeline: 1, StartTime: 1}
	removed := []wal.Fingerprint{{StartLSN: endLSN - 100, EndLSN: endLSN}}
	for name, test := range map[string]struct {
		incarnation  pg.Incarnation
		fingerprints []wal.Fingerprint
		expectedLSN  pg.LSN
		expectedErr  error
	}{
		"no fingerprint":                  {incarnation: earlier},
		"no fingerprint, same server":     {incarnation: primary.Status.GetIncarnation(), expectedLSN: noFork},
		"no fingerprint, release 0.1.0":   {expectedLSN: noFork},
		"removed first segment":           {incarnation: earlier, fingerprints: removed, expectedErr: ErrRemovedWAL},
		"removed segment, same server":    {incarnation: primary.Status.GetIncarnation(), fingerprints: removed, expectedLSN: noFork},
		"only the start of the bootstrap": {incarnation: earlier, fingerprints: []wal.Fingerprint{{StartLSN: 100, EndLSN: 100}}, expectedLSN: 100},
	} {
		t.Run(name, func(t *testing.T) {
			log, err := changelog.Create(vfs.OS, t.TempDir(), pg.Position{Timeline: 1, LSN: endLSN}, &schema.State{}, changelog.Options{})
			if err != nil {
				t.Fatal(err)
			}
			store := &Store{options: Options{Logger: slog.New(slog.DiscardHandler)}, log: log}
			defer store.Close()
			store.metadata = Metadata{History: history, Incarnation: test.incarnation, Fingerprints: test.fingerprints}
			lsn, err := store.FindFork(primary, func(wal.Fingerprint) (bool, error) { return false, &pgconn.PgError{Code: sqlconn.CodeUndefinedFile} })
			if lsn != test.expectedLSN || !errors.Is(err, test.expectedErr) {
				t.Errorf("expected LSN %s and error %v, actual %s and %v", test.expectedLSN, test.expectedErr, lsn, err)
			}
		})
	}
}
