package datum

import (
	"bytes"
	"fmt"
	"regexp"
)

// xmlDeclaration captures the version, encoding and standalone values of an XML declaration.
var xmlDeclaration = regexp.MustCompile(`^<\?xml\s+version\s*=\s*["']([^"']*)["']` +
	`(?:\s+encoding\s*=\s*["']([^"']*)["'])?(?:\s+standalone\s*=\s*["'](yes|no)["'])?\s*\?>`)

// convertXML rewrites the declaration as the server does for a UTF8 client, so that a value from
// WAL equals the same value from a table copy. The declaration loses its encoding, and is removed
// together with one following newline if only defaults remain.
func convertXML(dst, data []byte, _ int) ([]byte, error) {
	if match := xmlDeclaration.FindSubmatch(data); match != nil {
		data = data[len(match[0]):]
		version := match[1]
		standalone := match[3]
		switch {
		case standalone != nil:
			return fmt.Appendf(dst, `<?xml version="%s" standalone="%s"?>%s`, version, standalone, data), nil
		case string(version) != "1.0":
			return fmt.Appendf(dst, `<?xml version="%s"?>%s`, version, data), nil
		}
		data = bytes.TrimPrefix(data, []byte("\n"))
	}
	return append(dst, data...), nil
}

// appendXMLText removes the encoding that the server declares to a client that does not use UTF8.
func appendXMLText(dst, data []byte) ([]byte, error) {
	if match := xmlDeclaration.FindSubmatch(data); match != nil && match[2] != nil {
		return convertXML(dst, data, MaxBufferSize)
	}
	return append(dst, data...), nil
}
