package pipeline

import "pgfanout/internal/base/netio"

// minReferenceSize is the size from which AppendBytes does not copy.
const minReferenceSize = 4 << 20

// reference is data that belongs before Conn.Buffer[offset].
type reference struct {
	offset int
	data   []byte
}

// AppendBytes appends data to the current message. Data of minReferenceSize bytes or more must stay unchanged
// until Send.
func (c *Conn) AppendBytes(data []byte) {
	if len(data) < minReferenceSize {
		c.Buffer = append(c.Buffer, data...)
	} else {
		c.references = append(c.references, reference{offset: len(c.Buffer), data: data})
	}
}

// getMessageLength returns the length field of the message that is being built.
func (c *Conn) getMessageLength() int {
	length := len(c.Buffer) - c.messageStart - 1
	for _, referenced := range c.references {
		if referenced.offset > c.messageStart {
			length += len(referenced.data)
		}
	}
	return length
}

// writeBuffer ignores errors, because receiving fails too.
func (c *Conn) writeBuffer() {
	offset := 0
	for _, referenced := range c.references {
		_ = netio.WriteWithProgress(c.socket, c.Buffer[offset:referenced.offset], c.OnProgress)
		_ = netio.WriteWithProgress(c.socket, referenced.data, c.OnProgress)
		offset = referenced.offset
	}
	_ = netio.WriteWithProgress(c.socket, c.Buffer[offset:], c.OnProgress)
	c.references = nil
}
