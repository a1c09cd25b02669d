package charset

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"pgfanout/internal/base/largerow"
)

// chunkSize bounds the temporary copies of a conversion.
const chunkSize = 64 << 10

// cutChunk splits text between two characters, after about chunkSize bytes.
func cutChunk(encodingName string, text []byte) (chunk, rest []byte) {
	const singleShift3 = 0x8f
	end := chunkSize
	switch {
	case len(text) <= chunkSize:
	case strings.HasPrefix(encodingName, "EUC_"):
		for end = 0; end < chunkSize; end++ {
			if text[end] == singleShift3 {
				end += 2
			} else if text[end] >= utf8.RuneSelf {
				end++
			}
		}
	case !IsConvertedThroughUTF8(encodingName):
		end = len(text)
	}
	end = min(end, len(text))
	return text[:end], text[end:]
}

// convertChunks passes the UTF-8 of each chunk to consume, with the size of the text that remains.
func convertChunks(encodingName string, text []byte, consume func(converted []byte, remainingSize int)) (err error) {
	var chunk, converted []byte
	for len(text) > 0 {
		chunk, text = cutChunk(encodingName, text)
		if converted, err = appendChunk(converted[:0], encodingName, chunk); err != nil {
			return err
		}
		consume(converted, len(text))
	}
	return nil
}

// measureConversion returns the largest size that text has while it is converted to UTF-8 from its start.
func measureConversion(encodingName string, text []byte) (maxSize int, err error) {
	maxSize, convertedSize := len(text), 0
	err = convertChunks(encodingName, text, func(converted []byte, remainingSize int) {
		convertedSize += len(converted)
		maxSize = max(maxSize, convertedSize+remainingSize)
	})
	return maxSize, err
}

// AppendUTF8 appends the result of ToUTF8, and grows dst at most once. text may be in the spare capacity of dst.
func AppendUTF8(dst []byte, encodingName string, text []byte) ([]byte, error) {
	if len(text) > chunkSize {
		size, err := measureConversion(encodingName, text)
		if err != nil {
			return nil, err
		}
		// At the end of the buffer, the output never reaches the unconverted part.
		dst = largerow.GrowBuffer(dst, size)
		moved := dst[len(dst)+size-len(text) : len(dst)+size]
		copy(moved, text)
		text = moved
	}
	err := convertChunks(encodingName, text, func(converted []byte, _ int) { dst = append(dst, converted...) })
	return dst, err
}

// EstimateUTF8Size returns about the size of data after a conversion of the text in it. data may have any other bytes too.
func EstimateUTF8Size(encodingName string, data []byte) int {
	table, isSingleByte := serverEncodings[encodingName].(*charmap.Charmap)
	size := len(data)
	for index, encoded := range data {
		if encoded >= utf8.RuneSelf && isSingleByte {
			size += utf8.RuneLen(table.DecodeByte(encoded)) - 1
		} else if encoded >= utf8.RuneSelf {
			size += index % 2 // two bytes become three
		}
	}
	return size
}
