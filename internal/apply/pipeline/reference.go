package pipeline

import (
	"io"

	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/netio"
)

// minReferenceSize is the size from which AppendBytes does not copy.
const minReferenceSize = 4 << 20

// Reference is data that belongs before the byte at Offset of a buffer. It must stay unchanged until Send.
type Reference struct {
	Offset int
	Data   []byte
	// Encoding is that from which Send converts Data to UTF-8, or "". The conversion must not fail.
	Encoding string
	Size     int // of Data as it is sent
}

func (r *Reference) writeData(socket io.Writer, reportProgress func()) {
	if r.Encoding == "" {
		_ = netio.WriteWithProgress(socket, r.Data, reportProgress)
		return
	}
	_ = charset.ConvertChunks(r.Encoding, r.Data, func(converted []byte) {
		if _, err := socket.Write(converted); err == nil {
			reportProgress()
		}
	})
}

// AppendBytes appends data, with the references into it, to the current message. Data of minReferenceSize bytes or more
// must stay unchanged until Send.
func (c *Conn) AppendBytes(data []byte, references ...Reference) {
	start := 0
	for _, referenced := range references {
		c.AppendBytes(data[start:referenced.Offset])
		start, referenced.Offset = referenced.Offset, len(c.Buffer)
		c.References = append(c.References, referenced)
	}
	if data = data[start:]; len(data) < minReferenceSize {
		c.Buffer = append(c.Buffer, data...)
	} else {
		c.References = append(c.References, Reference{Offset: len(c.Buffer), Data: data, Size: len(data)})
	}
}

// getMessageLength returns the length field of the message that is being built.
func (c *Conn) getMessageLength() int {
	length := len(c.Buffer) - c.messageStart - 1
	for _, referenced := range c.References {
		if referenced.Offset > c.messageStart {
			length += referenced.Size
		}
	}
	return length
}

// writeBuffer ignores errors, because receiving fails too.
func (c *Conn) writeBuffer() {
	offset := 0
	for _, referenced := range c.References {
		_ = netio.WriteWithProgress(c.socket, c.Buffer[offset:referenced.Offset], c.OnProgress)
		referenced.writeData(c.socket, c.OnProgress)
		offset = referenced.Offset
	}
	_ = netio.WriteWithProgress(c.socket, c.Buffer[offset:], c.OnProgress)
	c.References = nil
}
