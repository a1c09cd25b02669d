package relay

import (
	"bytes"
	"strings"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
)

func TestConvertToVersion1(t *testing.T) {
	const text = "cause; run `pgfanout resync billing`"
	expected := entry.FinishMessage(codec.AppendBytes(append(entry.StartMessage(nil, entry.MessageFailure), 7), text), 0)
	if parsed, err := entry.ParseFailure(expected); err != nil || parsed.Table != 7 || parsed.Error.Describe("billing") != text {
		t.Errorf("parse a Failure of version 1: expected %q, actual %+v, error %v", text, parsed, err)
	}

	messages := entry.AppendFailure(nil, entry.Failure{Table: 7, Error: failure.New(failure.CodeUndecodableChange, "cause").WithLSN(9)})
	messages = entry.AppendEnd(entry.StartMessage(messages, '?'))
	actual, err := convertToVersion1(messages, "billing")
	if !bytes.Equal(actual, expected) || err == nil || !strings.Contains(err.Error(), "upgrade the applier") {
		t.Errorf("expected %q and a refusal, actual %q and %v", expected, actual, err)
	}
}
