package changelog

import (
	"errors"
	"io"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
)

// maxDamageSize bounds the search for the next intact block.
const maxDamageSize = 4 << 20

// definitionCount is the number of blocks with flagDefinitions that precede a block in its segment, or 0 if it is unknown.
type definitionCount uint8

const (
	definitionCountShift = 3
	maxDefinitionCount   = 1<<(8-definitionCountShift) - 1
)

func (f blockFlags) getDefinitionCount() definitionCount {
	return definitionCount(f >> definitionCountShift)
}

// getNextDefinitionCount returns the count of the block that follows one with the flags f.
func (f blockFlags) getNextDefinitionCount() definitionCount {
	switch count := f.getDefinitionCount(); {
	case f&flagSegmentStart != 0:
		return 1
	case f&flagDefinitions == 0:
		return count
	case count == 0 || count == maxDefinitionCount:
		return 0
	default:
		return count + 1
	}
}

// setDefinitionCount completes a result of encodeBlock before setBlockOffset, and returns the count of the next block.
func setDefinitionCount(block []byte, count definitionCount) definitionCount {
	block[4] |= byte(count << definitionCountShift)
	return blockFlags(block[4]).getNextDefinitionCount()
}

// skipDamage moves from a damaged header to the next intact block below endOffset, and reads its header. It does so only if that
// block proves that those in between have no definitions, and no entry above after. expected is the damaged block's count.
func (c *cursor) skipDamage(expected definitionCount, after pg.LSN, endOffset int64) (isSkipped bool) {
	if expected == 0 || c.file == nil {
		return false
	}
	data := make([]byte, min(endOffset-c.offset, maxDamageSize))
	size, err := c.file.ReadAt(data, c.offset-c.segment.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return false
	}
	for start := blockHeaderSize; start+blockHeaderSize <= size; start++ {
		offset, payload := c.offset+int64(start), data[start+blockHeaderSize:size]
		if !hasValidChecksum(data[start:], offset) {
			continue
		}
		header, _ := parseBlockHeader(data[start:], offset)
		if int(header.storedSize) > len(payload) || codec.ComputeChecksum(payload[:header.storedSize]) != header.payloadChecksum {
			continue
		}
		if header.flags.getDefinitionCount() != expected || header.lastLSN > after {
			return false
		}
		c.offset, c.header = offset, header
		return true
	}
	return false
}
