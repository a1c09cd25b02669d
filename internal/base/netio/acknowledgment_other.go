//go:build !linux

package netio

import (
	"net"
	"time"
)

// SetAcknowledgmentTimeout does nothing, because only Linux has TCP_USER_TIMEOUT.
func SetAcknowledgmentTimeout(net.Conn, time.Duration) error { return nil }
