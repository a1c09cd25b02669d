package relay

import (
	"cmp"
	"strings"

	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// version1MessageKinds holds the kinds of message that an applier of release 0.1.0 accepts, apart from
// those of a copy or a schema change.
const version1MessageKinds = "BETIUDXF"

// adaptToApplier returns send, restricted to the messages that the applier of request can read.
func adaptToApplier(request protocol.StreamRequest, send func([]byte) error) func([]byte) error {
	if request.Capabilities.Has(protocol.CapabilityTypedFailures) {
		return send
	}
	return func(messages []byte) error {
		converted, err := convertToVersion1(messages, request.Subscription)
		return cmp.Or(send(converted), err)
	}
}

// convertToVersion1 returns the messages before the first that has no version 1 encoding, and the refusal for that one.
func convertToVersion1(messages []byte, subscription string) ([]byte, error) {
	converted := make([]byte, 0, len(messages))
	err := entry.ForEachMessage(messages, func(message entry.Message) error {
		kind := message.GetKind()
		if !strings.ContainsRune(version1MessageKinds, rune(kind)) {
			return protocol.NewBlockedError(failure.New(failure.CodeOutdatedApplier, "the applier cannot read a message of kind %q", kind), subscription)
		}
		if kind == entry.MessageTable {
			if table, err := entry.ParseTable(message); err == nil && table.Bound != nil {
				cause := failure.New(failure.CodeOutdatedApplier, "the applier cannot match a key that is unique only within a partition")
				return protocol.NewBlockedError(cause.WithTable(table.Name), subscription)
			}
		}
		if kind != entry.MessageFailure {
			converted = append(converted, message...)
			return nil
		}
		parsed, err := entry.ParseFailure(message)
		if err == nil {
			parsed.Error = failure.New(failure.CodeUnclassified, "%s", parsed.Error.Describe(subscription))
			converted = entry.AppendFailure(converted, parsed)
		}
		return err
	})
	return converted, err
}
