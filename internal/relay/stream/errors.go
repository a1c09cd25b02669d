package stream

import (
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// NewBlockedError returns a refusal for a cause whose text is in the server encoding.
func NewBlockedError(log *changelog.Log, cause error) error {
	decodeText := func(text string) string { return datum.DecodeText(log.GetState(), text) }
	return protocol.NewBlockedError(failure.FromError(cause, failure.CodeUnclassified).ConvertText(decodeText), "NAME")
}
