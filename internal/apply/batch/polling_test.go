package batch

import (
	"net"
	"testing"
)

func TestPollingIsOffByDefaultOnlyOnSmallLocalServers(t *testing.T) {
	local := &net.TCPAddr{IP: net.IPv6loopback, Port: 1}
	remote := &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1}
	for index, c := range []struct {
		busyWait  *bool
		address   net.Addr
		coreCount int
		expected  bool
	}{
		{nil, local, 4, false}, {nil, &net.UnixAddr{Net: "unix"}, 2, false}, {nil, local, 8, true}, {nil, remote, 2, true},
		{new(true), local, 2, true}, {new(false), remote, 32, false},
	} {
		if actual := IsPollingAllowed(c.busyWait, c.address, c.coreCount); actual != c.expected {
			t.Errorf("case %d: expected %t, actual %t", index, c.expected, actual)
		}
	}
}
