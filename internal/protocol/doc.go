// Package protocol defines the messages between a relay and its clients: appliers, operator
// commands and other relays.
//
// The transport is HTTP/1.1, with mutual TLS unless the relay's address is loopback. Control
// requests and responses are JSON; a refusal is an Error with a status other than 200. Every path
// but PathCommonStatus starts with the protocol version, which also covers the format of package entry.
//
// A stream request upgrades its connection, after which only the relay writes. It writes frames:
//
//	+---------+--------------------------+---------+
//	| kind u8 | length u32 little-endian | payload |
//	+---------+--------------------------+---------+
//
// One info frame precedes all data frames, and an error frame ends the stream. Keepalive frames can
// occur anywhere, so that a client can tell an idle relay from a silent one. So can the wake frames of wake.go.
package protocol

import "time"

// Version is the protocol version. Processes with different versions share only their Status; see releases.go.
const Version = "v4"

// The request paths. A path whose comment names a type takes it in a POST request; the others take GET.
const (
	PathStream    = "/" + Version + "/stream" // StreamRequest
	PathLog       = "/" + Version + "/log"    // LogRequest
	PathReport    = "/" + Version + "/report" // Report
	PathData      = "/" + Version + "/data"   // the checkpoint and the log, in the format of package peer
	PathStatus    = "/" + Version + "/status"
	PathResetSlot = "/" + Version + "/slot/reset" // ResetRequest
	PathDropSlot  = "/" + Version + "/slot/drop"  // SlotRequest
	PathStandby   = "/" + Version + "/standby"    // SlotRequest
)

const (
	// KeepaliveInterval is the longest time for which a relay writes nothing to a stream, apart from StreamInfo.KeepaliveDelay.
	KeepaliveInterval = 100 * time.Millisecond
	// ReadTimeout is the time without a response after which a client considers a relay failed.
	ReadTimeout = 1500 * time.Millisecond
	// MaxBodySize limits a JSON request or response.
	MaxBodySize = 16 << 20
)

// upgradeToken is the value of the Upgrade header of a stream request.
const upgradeToken = "pgfanout-stream"
