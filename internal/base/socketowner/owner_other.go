//go:build !linux

package socketowner

import "net/netip"

func findOwner(_, _ netip.AddrPort) (UID, error) { return 0, errNoSocket }
