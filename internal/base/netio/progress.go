package netio

import "io"

// progressChunkSize takes a few seconds on a link of 1 Mbit/s.
const progressChunkSize = 256 << 10

// WriteWithProgress writes data in chunks, and calls reportProgress between them.
func WriteWithProgress(writer io.Writer, data []byte, reportProgress func()) error {
	for len(data) > progressChunkSize {
		if _, err := writer.Write(data[:progressChunkSize]); err != nil {
			return err
		}
		data = data[progressChunkSize:]
		reportProgress()
	}
	_, err := writer.Write(data)
	return err
}
