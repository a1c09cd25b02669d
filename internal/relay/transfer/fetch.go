package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/changelog"
	"pgfanout/internal/decode"
	"pgfanout/internal/decode/wal"
)

// Request describes one Fetch.
type Request struct {
	// OpenBody sends a GET request to the peer's handler. Canceling ctx must interrupt the body.
	OpenBody      func(ctx context.Context) (io.ReadCloser, error)
	FS            vfs.FS
	DataDirectory string
	// SystemID is the publisher's. A copy from another cluster is refused.
	SystemID pg.SystemID
	// RequiredLSN is the oldest position that any slot needs. If the volume cannot hold both copies,
	// the local one is deleted first, but only if the peer's floor is at or below RequiredLSN.
	RequiredLSN pg.LSN
	// OnFingerprints receives those that identify the history of the peer's data. It may be nil.
	OnFingerprints func([]wal.Fingerprint)
}

var errStalled = fmt.Errorf("the peer sent nothing for %s", stallTimeout)

// Fetch replaces the change log and the decoder checkpoint in the data directory, which may be
// absent, old or damaged, with a peer's. Neither may be open. After an error or a crash, call
// FinishInstall before opening them.
func Fetch(ctx context.Context, request Request) error {
	if err := FinishInstall(request.FS, request.DataDirectory); err != nil {
		return err
	}
	incoming := filepath.Join(request.DataDirectory, incomingDirectory)
	err := request.downloadFiles(ctx, incoming)
	if err == nil {
		err = vfs.RenameDurably(request.FS, incoming, filepath.Join(request.DataDirectory, stagedDirectory))
	}
	if err != nil {
		err = fmt.Errorf("copy the change log from a peer: %w", err)
	}
	return errors.Join(err, FinishInstall(request.FS, request.DataDirectory))
}

func (r *Request) downloadFiles(ctx context.Context, incoming string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	body, err := r.OpenBody(ctx)
	timer.Stop()
	if err != nil {
		return err
	}
	defer body.Close()
	contents, files, err := readIndex(timedReader{reader: body, timer: timer})
	if err != nil {
		return err
	}
	if contents.End.SystemID != r.SystemID {
		return fmt.Errorf("the peer's log has system identifier %d, expected %d", contents.End.SystemID, r.SystemID)
	}
	if r.OnFingerprints != nil {
		r.OnFingerprints(contents.Fingerprints)
	}
	for _, name := range dataDirectories {
		if err := r.FS.MkdirAll(filepath.Join(incoming, name)); err != nil {
			return err
		}
	}
	if err := r.ensureSpace(contents); err != nil {
		return err
	}
	if err := r.storeFiles(incoming, contents, files); err != nil {
		return err
	}
	if err := decode.VerifySpillFiles(r.FS, filepath.Join(incoming, DecoderDirectory)); err != nil {
		return err
	}
	log, err := changelog.Open(r.FS, filepath.Join(incoming, LogDirectory), changelog.Options{IsReadOnly: true})
	if err != nil {
		return err
	}
	return errors.Join(log.Verify(ctx), log.Close())
}

// ensureSpace deletes the local data if the download needs its space and makes it redundant.
func (r *Request) ensureSpace(contents *index) error {
	space, err := r.FS.GetSpace(r.DataDirectory)
	if err == nil && space.Available < contents.getTotalSize() && contents.getTotalSize() <= space.Total && contents.Floor <= r.RequiredLSN {
		if err = changelog.Destroy(r.FS, filepath.Join(r.DataDirectory, LogDirectory)); err == nil {
			space, err = r.FS.GetSpace(r.DataDirectory)
		}
	}
	if err == nil && space.Available < contents.getTotalSize() {
		err = fmt.Errorf("the copy needs %d bytes, but %s has %d available: free space on that volume",
			contents.getTotalSize(), r.DataDirectory, space.Available)
	}
	return err
}

func (r *Request) storeFiles(incoming string, contents *index, files io.Reader) error {
	for _, file := range contents.Files {
		err := vfs.WriteFile(r.FS, filepath.Join(incoming, file.Directory, file.Name), func(writer io.Writer) error {
			_, err := io.CopyN(writer, files, file.Size)
			return err
		})
		if errors.Is(err, io.EOF) {
			err = errors.New("the response ends early; see the peer's log")
		}
		if err != nil {
			return fmt.Errorf("receive %s/%s: %w", file.Directory, file.Name, err)
		}
	}
	for _, name := range dataDirectories {
		if err := r.FS.SyncDirectory(filepath.Join(incoming, name)); err != nil {
			return err
		}
	}
	return nil
}

// timedReader runs timer during each Read.
type timedReader struct {
	reader io.Reader
	timer  *time.Timer
}

func (r timedReader) Read(dst []byte) (int, error) {
	r.timer.Reset(stallTimeout)
	defer r.timer.Stop()
	return r.reader.Read(dst)
}
