package protocol

import (
	"slices"

	"pgfanout/internal/format/failure"
)

// Capability names a part of the protocol that release 0.1.0 lacks. Each side lists its own in
// StreamRequest, StreamInfo and RelayStatus, and ignores names that it does not know.
type Capability string

// The capabilities.
const (
	// CapabilityTypedFailures covers the fields of a Failure message after its text.
	CapabilityTypedFailures Capability = "typed_failures"
	// CapabilityStagedCopy covers the requests of copy.go, and the messages of a copy.
	CapabilityStagedCopy Capability = "staged_copy"
	// CapabilitySchemaChanges covers the SchemaChange message and the Bound of a table descriptor.
	CapabilitySchemaChanges Capability = "schema_changes"
)

// SupportedCapabilities lists the capabilities of this release.
var SupportedCapabilities = Capabilities{
	CapabilityTypedFailures,
	CapabilityStagedCopy,
	CapabilitySchemaChanges,
}

// Capabilities is the set of capabilities of one process.
type Capabilities []Capability

// Has reports whether the set contains capability.
func (c Capabilities) Has(capability Capability) bool { return slices.Contains(c, capability) }

// RequireOfApplier returns a refusal unless c, the set of an applier, contains capability.
func (c Capabilities) RequireOfApplier(capability Capability) error {
	return c.requireCapability(capability, "applier", failure.CodeOutdatedApplier)
}

// RequireOfRelay returns a refusal unless c, the set of a relay, contains capability.
func (c Capabilities) RequireOfRelay(capability Capability) error {
	return c.requireCapability(capability, "relay", failure.CodeOutdatedRelay)
}

func (c Capabilities) requireCapability(capability Capability, process string, code failure.Code) error {
	if c.Has(capability) {
		return nil
	}
	return NewBlockedError(failure.New(code, "the %s lacks the capability %q", process, capability), "")
}
