package datum

import (
	"encoding/hex"
	"net/netip"
	"strconv"
)

// The address families of inet and cidr.
const (
	familyIPv4 = 2
	familyIPv6 = 3
)

// newAddressConverter converts inet_struct: family, prefix length and address. The send format adds
// isCIDR, which is 0 or 1, and the size of the address.
func newAddressConverter(isCIDR byte) Converter {
	return func(dst, data []byte, _ int) ([]byte, error) {
		isIPv4 := len(data) == 2+4 && data[0] == familyIPv4
		isIPv6 := len(data) == 2+16 && data[0] == familyIPv6
		if !isIPv4 && !isIPv6 {
			return nil, newMalformedError("inet", data)
		}
		return append(append(dst, data[0], data[1], isCIDR, byte(len(data)-2)), data[2:]...), nil
	}
}

func appendAddressText(dst, data []byte) ([]byte, error) {
	c := cursor{rest: data}
	c.readBytes(1) // the family, which the size implies
	prefixLength := c.readSent(1)
	isCIDR := c.readSent(1) != 0
	address, isValid := netip.AddrFromSlice(c.readBytes(c.readSent(1)))
	if !isValid {
		c.fail()
	}
	dst = address.AppendTo(dst)
	if isCIDR || prefixLength != address.BitLen() {
		dst = strconv.AppendInt(append(dst, '/'), int64(prefixLength), 10)
	}
	return c.finish(dst, "inet")
}

func appendMacaddrText(dst, data []byte) ([]byte, error) {
	for index := range data {
		dst = hex.AppendEncode(appendSeparator(dst, index, ":"), data[index:index+1])
	}
	return dst, nil
}
