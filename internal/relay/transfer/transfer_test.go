package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/base/vfs/vfstest"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

const (
	testDataDirectory = "/data"
	testLogDirectory  = testDataDirectory + "/" + LogDirectory
	testCheckpoint    = testDataDirectory + "/" + DecoderDirectory + "/checkpoint"
	testSystemID      = 7
	startLSN          = 100
	oldLSN            = 120
	newLSN            = 160
)

func requireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// createRelay returns a data directory with one entry for each LSN up to endLSN, and a checkpoint
// that holds endLSN as text.
func createRelay(t testing.TB, endLSN pg.LSN) (*vfstest.Memory, *changelog.Log) {
	filesystem := vfstest.NewMemory()
	log, err := changelog.Create(filesystem, testLogDirectory, pg.Position{SystemID: testSystemID, LSN: startLSN}, &schema.State{},
		changelog.Options{SegmentSize: 200, BlockSize: 200})
	requireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	for lsn := pg.LSN(startLSN + 1); lsn <= endLSN; lsn++ {
		requireNoError(t, log.Append(entry.AppendEnd(entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, LSN: lsn, EndLSN: lsn}))))
	}
	requireNoError(t, log.Sync(), filesystem.MkdirAll(filepath.Dir(testCheckpoint)), vfs.ReplaceFile(filesystem, testCheckpoint, []byte(endLSN.String())))
	return filesystem, log
}

func createOldRelay(t testing.TB) *vfstest.Memory {
	filesystem, _ := createRelay(t, oldLSN)
	return filesystem.CloneAfterCrash(nil)
}

var testFingerprints = []wal.Fingerprint{{StartLSN: 1, EndLSN: 2, Sum: 3}}

// startSource serves a relay and returns a Request for it, without FS.
func startSource(t testing.TB, filesystem vfs.FS, log *changelog.Log) Request {
	server := httptest.NewServer(NewHandler(func(context.Context) (*changelog.Log, []File, error) {
		file, err := filesystem.Open(testCheckpoint)
		return log, []File{{Name: "checkpoint", Size: int64(len(log.GetEnd().LSN.String())), Reader: file}}, err
	}, func() []wal.Fingerprint { return testFingerprints }, slog.New(slog.DiscardHandler)))
	t.Cleanup(server.Close)
	return Request{DataDirectory: testDataDirectory, SystemID: testSystemID, OpenBody: func(ctx context.Context) (io.ReadCloser, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
		response, err := server.Client().Do(request)
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	}}
}

func startNewSource(t testing.TB) Request {
	filesystem, log := createRelay(t, newLSN)
	return startSource(t, filesystem, log)
}

// restartRelay checks that the log and the checkpoint are whole and agree, and returns their LSN. It
// returns 0 if there is no log.
func restartRelay(t *testing.T, filesystem vfs.FS) pg.LSN {
	t.Helper()
	requireNoError(t, FinishInstall(filesystem, testDataDirectory))
	log, err := changelog.Open(filesystem, testLogDirectory, changelog.Options{})
	if errors.Is(err, changelog.ErrNoLog) {
		return 0
	}
	requireNoError(t, err)
	checkpoint, err := vfs.ReadFile(filesystem, testCheckpoint)
	requireNoError(t, err, log.Verify(t.Context()), log.Close())
	names, _ := filesystem.List(testDataDirectory)
	if string(checkpoint) != log.GetEnd().LSN.String() || log.GetFloor() != startLSN || len(names) != 2 {
		t.Fatalf("checkpoint %s, log from %s to %s, directories %v", checkpoint, log.GetFloor(), log.GetEnd().LSN, names)
	}
	return log.GetEnd().LSN
}

func requireRelayLSN(t *testing.T, filesystem vfs.FS, expected ...pg.LSN) {
	t.Helper()
	if actual := restartRelay(t, filesystem); actual != expected[0] && actual != expected[len(expected)-1] {
		t.Fatalf("expected a relay at one of %v, actual %s", expected, actual)
	}
}

func TestPowerLossLeavesOldOrNewData(t *testing.T) {
	request := startNewSource(t)
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		filesystem := vfstest.NewMemory()
		initialLSN := pg.LSN(0)
		if seed%3 != 0 {
			filesystem = createOldRelay(t)
			initialLSN = oldLSN
		}
		filesystem.SetHook(func(vfstest.Operation, string) error {
			requireRelayLSN(t, filesystem.CloneAfterCrash(random), initialLSN, newLSN)
			return nil
		})
		request.FS = filesystem
		requireNoError(t, Fetch(t.Context(), request))
		requireRelayLSN(t, filesystem.CloneAfterCrash(random), newLSN)
	}
}

func TestFailedOperationLeavesOldOrNewData(t *testing.T) {
	request := startNewSource(t)
	for failedIndex, err := 0, error(syscall.EIO); err != nil; failedIndex++ {
		filesystem := createOldRelay(t)
		index := -1
		filesystem.SetHook(func(vfstest.Operation, string) error {
			if index++; index == failedIndex {
				return syscall.EIO
			}
			return nil
		})
		request.FS = filesystem
		if err = Fetch(t.Context(), request); errors.Is(err, syscall.EIO) != (index >= failedIndex) {
			t.Fatalf("operation %d of %d failed, and Fetch returned %v", failedIndex, index, err)
		}
		filesystem.SetHook(nil)
		requireRelayLSN(t, filesystem, oldLSN, newLSN)
	}
}

func TestFetchReplacesDamagedData(t *testing.T) {
	request := startNewSource(t)
	request.FS = createOldRelay(t)
	requireNoError(t, vfs.ReplaceFile(request.FS, testLogDirectory+"/manifest", []byte("damaged")), Fetch(t.Context(), request))
	requireRelayLSN(t, request.FS, newLSN)
}

func requireRefusal(t *testing.T, request Request, expected string) {
	t.Helper()
	if err := Fetch(t.Context(), request); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("expected an error with %q, actual %v", expected, err)
	}
	requireRelayLSN(t, request.FS, oldLSN)
}

func TestUnusableSourceLeavesOldData(t *testing.T) {
	source, log := createRelay(t, newLSN)
	request := startSource(t, source, log)
	request.FS = createOldRelay(t)
	request.SystemID = 8
	requireRefusal(t, request, "system identifier 7, expected 8")

	request.SystemID = testSystemID
	names, err := source.List(testLogDirectory)
	requireNoError(t, err, vfs.ReplaceFile(source, filepath.Join(testLogDirectory, names[1]), make([]byte, 1000)))
	requireRefusal(t, request, "ends early")
}

func TestOldDataIsDeletedForSpaceOnlyIfRedundant(t *testing.T) {
	request := startNewSource(t)
	filesystem := createOldRelay(t)
	filesystem.SetCapacity(14000)
	request.FS = filesystem
	request.RequiredLSN = startLSN - 1
	requireRefusal(t, request, "free space")
	request.RequiredLSN = startLSN
	requireNoError(t, Fetch(t.Context(), request))
	requireRelayLSN(t, filesystem, newLSN)
}

func TestSourceRetainsSegmentsWhileItIsCopied(t *testing.T) {
	source, log := createRelay(t, newLSN)
	request := startSource(t, source, log)
	source.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationRead {
			return log.DeleteBefore(newLSN)
		}
		return nil
	})
	request.FS = vfstest.NewMemory()
	requireNoError(t, Fetch(t.Context(), request))
	requireRelayLSN(t, request.FS, newLSN)
}

// FuzzFetch checks that no response writes outside the data directory, and that a refused one
// leaves the old data.
func TestFetchReceivesFingerprints(t *testing.T) {
	request := startNewSource(t)
	request.FS = vfstest.NewMemory()
	var actual []wal.Fingerprint
	request.OnFingerprints = func(received []wal.Fingerprint) { actual = received }
	requireNoError(t, Fetch(t.Context(), request))
	if !slices.Equal(actual, testFingerprints) {
		t.Fatalf("expected %v, actual %v", testFingerprints, actual)
	}
}

func FuzzFetch(f *testing.F) {
	body, err := startNewSource(f).OpenBody(f.Context())
	requireNoError(f, err)
	valid, err := io.ReadAll(body)
	requireNoError(f, err, body.Close())
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	for _, name := range []string{"../../../outside", "/outside", "..", ".", ""} {
		f.Add(bytes.Replace(valid, []byte(`"checkpoint"`), fmt.Appendf(nil, "%q", name), 1))
	}
	old := createOldRelay(f)
	f.Fuzz(func(t *testing.T, response []byte) {
		request := Request{FS: old.CloneAfterCrash(nil), DataDirectory: testDataDirectory, SystemID: testSystemID}
		request.OpenBody = func(context.Context) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(response)), nil }
		if Fetch(t.Context(), request) != nil {
			requireRelayLSN(t, request.FS, oldLSN)
		}
		if names, err := request.FS.List("/"); err != nil || len(names) != 1 {
			t.Fatalf("expected only the data directory, actual %v, error %v", names, err)
		}
	})
}
