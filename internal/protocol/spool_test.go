package protocol

import (
	"bytes"
	"errors"
	"testing"
)

type bufferConnection struct{ bytes.Buffer }

func (*bufferConnection) Close() error { return nil }

func TestDamagedSpoolFileIsNotSent(t *testing.T) {
	var conn bufferConnection
	sender := &Sender{writer: frameWriter{output: &conn}, cancel: func(error) {}}
	err := errors.Join(sender.StartSpooling(t.TempDir()), sender.SendMessages([]byte("value")))
	if _, writeErr := sender.spoolFile.file.WriteAt([]byte("V"), frameHeaderSize); err != nil || writeErr != nil {
		t.Fatal(err, writeErr)
	}
	if err := sender.FinishSpooling(); err == nil || conn.Len() != 0 {
		t.Errorf("expected an error and no output, actual %v and %q", err, conn.Bytes())
	}
}
