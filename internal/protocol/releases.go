package protocol

import (
	"context"
	"errors"
	"net/http"

	"pgfanout/internal/format/failure"
)

// During an upgrade, each relay streams only to the appliers of its own release. Commands and peers read the Status of every
// relay, so a release may add fields to that type and its parts, but must not remove one or change its meaning.

const (
	// PathCommonStatus returns a Status in every release from protocol v4 on.
	PathCommonStatus = "/status"
	// PreviousVersion is the protocol of release 0.4.0, which has no PathCommonStatus.
	PreviousVersion = "v3"
	// PathPreviousStatus is the PathStatus of PreviousVersion.
	PathPreviousStatus = "/" + PreviousVersion + "/status"
)

// GetCommonStatus is GetStatus for a relay of this release, the previous one or a later one.
func (c *Client) GetCommonStatus(ctx context.Context) (*Status, error) {
	status := &Status{}
	err := c.call(ctx, ReadTimeout, http.MethodGet, PathCommonStatus, nil, status)
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.Failure != nil && refusal.Failure.Code == failure.CodeFormatMismatch {
		status.Relay.Protocol = PreviousVersion
		err = c.call(ctx, ReadTimeout, http.MethodGet, PathPreviousStatus, nil, status)
	}
	if err != nil {
		return nil, err
	}
	return status, nil
}

// IsOtherRelease reports whether the relay refuses the appliers of this release.
func (s *RelayStatus) IsOtherRelease() bool { return s.Protocol != "" && s.Protocol != Version }

// GetDataPath returns the relay's PathData, or an empty string if this release cannot open its files.
func (s *RelayStatus) GetDataPath() string {
	if s.Protocol == PreviousVersion {
		return "/" + PreviousVersion + "/data"
	}
	if s.IsOtherRelease() {
		return ""
	}
	return PathData
}
