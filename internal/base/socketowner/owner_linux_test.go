package socketowner

import (
	"net"
	"net/netip"
	"os"
	"testing"
)

func TestOnlyAnOpenSocketHasAnOwner(t *testing.T) {
	for name, find := range map[string]func(local, remote netip.AddrPort) (UID, error){"default": findOwner, "proc": scanProcFiles} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		clientAddress := toAddrPort(client.LocalAddr())
		serverAddress := toAddrPort(listener.Addr())
		for _, ends := range [][2]netip.AddrPort{{clientAddress, serverAddress}, {serverAddress, {}}} {
			if owner, err := find(ends[0], ends[1]); err != nil || owner != UID(os.Geteuid()) {
				t.Errorf("%s %v: expected UID %d, actual %d, error %v", name, ends, os.Geteuid(), owner, err)
			}
		}
		if err := client.Close(); err != nil {
			t.Fatal(err)
		}
		if owner, err := find(clientAddress, serverAddress); err == nil {
			t.Errorf("%s: a closed socket has owner %d", name, owner)
		}
	}
}

func TestOnlyTheSameUserAndRootAreTrusted(t *testing.T) {
	for users, expected := range map[[2]UID]bool{{7, 7}: true, {0, 7}: true, {7, 0}: false, {8, 7}: false} {
		if isTrusted(users[0], users[1]) != expected {
			t.Errorf("client and server %v: expected %t", users, expected)
		}
	}
}
