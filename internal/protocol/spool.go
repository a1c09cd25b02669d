package protocol

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/vfs"
)

var spoolWriters = sync.Pool{New: func() any { return new(frameWriter) }}

// spooledFrame describes one frame of a spoolFile.
type spooledFrame struct {
	size     int
	checksum uint32
}

// spoolFile holds frames for a slow client. If the disk cannot take them, they are sent at once.
type spoolFile struct {
	sender *Sender
	file   *os.File
	frames []spooledFrame
	// isSending is true once the frames go to the client. The sender's mutex is then held, because no keepalive may
	// separate the frames of one payload.
	isSending bool
	sendErr   error
}

// Write receives one frame.
func (f *spoolFile) Write(frame []byte) (int, error) {
	if !f.isSending {
		if _, err := f.file.Write(frame); err == nil {
			f.frames = append(f.frames, spooledFrame{size: len(frame), checksum: codec.ComputeChecksum(frame)})
			return len(frame), nil
		}
		f.startSending()
	}
	if f.sendErr != nil {
		return 0, f.sendErr
	}
	return f.sender.writer.output.Write(frame)
}

// Close ends the connection, on which no frame may follow a missing one.
func (f *spoolFile) Close() error { return f.sender.writer.output.Close() }

func (f *spoolFile) startSending() {
	f.isSending = true
	f.sender.mutex.Lock()
	if f.sendErr = f.sendFrames(); f.sendErr != nil {
		f.sender.Cancel(f.sendErr) // Close would make the cause ErrClientDisconnected
		_ = f.Close()
	}
}

func (f *spoolFile) sendFrames() error {
	var data []byte
	var offset int64
	for _, frame := range f.frames {
		data = slices.Grow(data[:0], frame.size)[:frame.size]
		if _, err := f.file.ReadAt(data, offset); err != nil {
			return err
		}
		if actual := codec.ComputeChecksum(data); actual != frame.checksum {
			return fmt.Errorf("spool file %s is corrupt at offset %d: expected checksum %08x, actual %08x", f.file.Name(), offset, frame.checksum, actual)
		}
		if _, err := f.sender.writer.output.Write(data); err != nil {
			return err
		}
		offset += int64(frame.size)
	}
	return nil
}

// StartSpooling makes the sender write to an unnamed file in directory until FinishSpooling, so that
// SendMessages does not wait for the client.
func (s *Sender) StartSpooling(directory string) error {
	file, err := vfs.CreateUnnamedFile(directory, "spool-")
	if err != nil {
		return err
	}
	s.spoolFile = &spoolFile{sender: s, file: file}
	s.spool = spoolWriters.Get().(*frameWriter)
	s.spool.output = s.spoolFile
	s.spool.shouldCompress = s.writer.shouldCompress
	return nil
}

// FinishSpooling sends what was written since StartSpooling. It blocks while the client does not read.
func (s *Sender) FinishSpooling() error {
	spooled := s.spoolFile
	spoolWriters.Put(s.spool)
	s.spool = nil
	s.spoolFile = nil
	if !spooled.isSending {
		spooled.startSending()
	}
	s.mutex.Unlock()
	return errors.Join(spooled.sendErr, spooled.file.Close())
}
