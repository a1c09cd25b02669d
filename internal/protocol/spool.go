package protocol

import (
	"errors"
	"io"
	"os"
	"sync"
)

var spoolWriters = sync.Pool{New: func() any { return new(frameWriter) }}

// StartSpooling makes the sender write to an unnamed file in directory until FinishSpooling, so that
// SendMessages does not wait for the client.
func (s *Sender) StartSpooling(directory string) error {
	file, err := os.CreateTemp(directory, "spool-")
	if err != nil {
		return err
	}
	if err := os.Remove(file.Name()); err != nil {
		return errors.Join(err, file.Close())
	}
	s.spool = spoolWriters.Get().(*frameWriter)
	s.spool.output = file
	s.spool.shouldCompress = s.writer.shouldCompress
	s.spoolFile = file
	return nil
}

// FinishSpooling sends what was written since StartSpooling. It blocks while the client does not read.
func (s *Sender) FinishSpooling() error {
	file := s.spoolFile
	spoolWriters.Put(s.spool)
	s.spool = nil
	s.spoolFile = nil
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := file.Seek(0, io.SeekStart)
	if err == nil {
		_, err = io.Copy(s.writer.output, file)
	}
	if err != nil {
		_ = s.writer.output.Close() // no frame may follow a missing one
	}
	return errors.Join(err, file.Close())
}
