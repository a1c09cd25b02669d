package pipeline

// SendCopyData sends the rows that were appended since StartCopy or the previous call. The COPY stays open.
func (c *Conn) SendCopyData() {
	c.finishMessage()
	c.Send()
	c.startMessage('d')
}
