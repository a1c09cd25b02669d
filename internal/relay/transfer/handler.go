package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode/wal"
)

// File is an open file of a decoder checkpoint, which consists of its first Size bytes.
type File struct {
	Name   string
	Size   int64
	Reader io.ReadCloser
}

// OpenFunc returns a relay's log and the files of a checkpoint up to which that log is synced. The
// handler closes the files.
type OpenFunc func(ctx context.Context) (*changelog.Log, []File, error)

// MaxSizeParameter is the optional query parameter that omits the oldest segments above that many bytes.
const MaxSizeParameter = "max_size"

// NewHandler returns the handler that serves Fetch. It exposes every row, so the caller must admit
// only relays.
func NewHandler(open OpenFunc, listFingerprints func() []wal.Fingerprint, logger *slog.Logger) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		log, checkpoint, err := open(request.Context())
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer func() {
			for _, file := range checkpoint {
				_ = file.Reader.Close() // the file is read-only
			}
		}()
		var floor pg.LSN
		if maxSize, err := strconv.ParseInt(request.URL.Query().Get(MaxSizeParameter), 10, 64); err == nil {
			floor = log.GetFloorForSize(maxSize)
		}
		snapshot := log.OpenSnapshotFrom(floor)
		defer snapshot.Close()
		response.Header().Set("Content-Type", "application/octet-stream")
		// The client detects an incomplete response from the sizes in the index.
		if err := writeResponse(deadlineWriter{response}, snapshot, checkpoint, listFingerprints()); err != nil {
			logger.Warn("the copy to a peer failed", "peer", request.RemoteAddr, "error", err)
			return
		}
		logger.Info("copied the change log to a peer", "peer", request.RemoteAddr, "floor", snapshot.Floor, "end", snapshot.End.LSN)
	})
}

func writeResponse(writer io.Writer, snapshot *changelog.Snapshot, checkpoint []File, fingerprints []wal.Fingerprint) error {
	contents := index{Version: formatVersion, Floor: snapshot.Floor, End: snapshot.End, Fingerprints: fingerprints}
	for _, file := range checkpoint {
		contents.Files = append(contents.Files, indexFile{Directory: DecoderDirectory, Name: file.Name, Size: file.Size})
	}
	for _, file := range snapshot.Files {
		contents.Files = append(contents.Files, indexFile{Directory: LogDirectory, Name: file.Name, Size: file.Size})
	}
	if err := json.NewEncoder(writer).Encode(contents); err != nil {
		return err
	}
	for _, file := range checkpoint {
		if _, err := io.CopyN(writer, file.Reader, file.Size); err != nil {
			return fmt.Errorf("send checkpoint file %s: %w", file.Name, err)
		}
	}
	for _, file := range snapshot.Files {
		if err := snapshot.CopyFile(writer, file); err != nil {
			return fmt.Errorf("send change log file %s: %w", file.Name, err)
		}
	}
	return nil
}

// deadlineWriter fails a write that takes stallTimeout, so a stalled peer cannot retain segments.
type deadlineWriter struct{ response http.ResponseWriter }

// maxWriteSize is the number of bytes that a peer must accept within stallTimeout.
const maxWriteSize = 1 << 20

func (w deadlineWriter) Write(data []byte) (writtenSize int, err error) {
	controller := http.NewResponseController(w.response)
	for writtenSize < len(data) && err == nil {
		var size int
		if err = controller.SetWriteDeadline(time.Now().Add(stallTimeout)); err == nil || errors.Is(err, http.ErrNotSupported) {
			size, err = w.response.Write(data[writtenSize:min(len(data), writtenSize+maxWriteSize)])
		}
		writtenSize += size
	}
	return writtenSize, err
}
