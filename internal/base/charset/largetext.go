package charset

import (
	"strings"
	"unicode/utf8"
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

// ConvertChunks passes the UTF-8 of each chunk to consume.
func ConvertChunks(encodingName string, text []byte, consume func(converted []byte)) (err error) {
	var chunk, converted []byte
	for len(text) > 0 {
		chunk, text = cutChunk(encodingName, text)
		if converted, err = appendChunk(converted[:0], encodingName, chunk); err != nil {
			return err
		}
		consume(converted)
	}
	return nil
}
