package changelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/compression"
	"pgfanout/internal/base/largerow"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

const (
	blockHeaderSize = 25
	// maxMessageSize keeps a block's sizes within 32 bits. PostgreSQL limits a value to 1 GiB.
	maxMessageSize = 3 << 30
)

type blockFlags uint8

const (
	flagDefinitions  blockFlags = 1 << iota // contains a Schema or Table message
	flagSegmentStart                        // repeats the definitions in force
	flagRowBlocks                           // contains a RowBlock message
)

type blockHeader struct {
	flags           blockFlags
	size            uint32 // of the messages
	storedSize      uint32 // of the payload
	lastLSN         pg.LSN
	payloadChecksum uint32
}

// freeEncodings holds results of encodeBlock that have been written.
var freeEncodings = make(chan []byte, 2*compression.Concurrency)

// recycleEncoding allows the reuse of a result of encodeBlock.
func recycleEncoding(block []byte) {
	if cap(block) <= 2*defaultBlockSize {
		select {
		case freeEncodings <- block:
		default:
		}
	}
}

// encodeBlock returns a block whose header checksum is not yet set; see setBlockOffset.
func encodeBlock(messages []byte, flags blockFlags, lastLSN pg.LSN) []byte {
	var block []byte
	select {
	case block = <-freeEncodings:
	default:
		block = make([]byte, 0, blockHeaderSize+min(len(messages), largerow.MinSize)/2)
	}
	if len(messages) >= largerow.MinSize {
		block = largerow.GrowBuffer(block[:0], blockHeaderSize+compression.GetMaxSize(len(messages)))
	}
	block = appendPayload(block[:blockHeaderSize], messages)
	payload := block[blockHeaderSize:]
	block[4] = byte(flags)
	binary.LittleEndian.PutUint32(block[5:], uint32(len(messages)))
	binary.LittleEndian.PutUint32(block[9:], uint32(len(payload)))
	binary.LittleEndian.PutUint64(block[13:], uint64(lastLSN))
	binary.LittleEndian.PutUint32(block[21:], codec.ComputeChecksum(payload))
	return block
}

// packingPool holds the buffers in which appendPayload packs headers. Readers share the messages, so those must not change.
var packingPool = sync.Pool{New: func() any { return new([]byte) }}

var endMessage = entry.AppendEnd(nil)

func appendPayload(dst, messages []byte) []byte {
	if len(messages) > 2*defaultBlockSize { // a wide row or a schema
		return compression.Compress(dst, messages)
	}
	// Such a block is a part of a bulk load, whose rate zstd would limit.
	if !bytes.HasSuffix(messages, endMessage) && len(messages) > defaultBlockSize/2 {
		return compression.CompressFast(dst, messages)
	}
	packed := packingPool.Get().(*[]byte)
	defer packingPool.Put(packed)
	*packed = append((*packed)[:0], messages...)
	entry.PackHeaders(*packed)
	return compression.Compress(dst, *packed)
}

// setBlockOffset completes a block for its offset in the log.
func setBlockOffset(block []byte, offset int64) {
	binary.LittleEndian.PutUint32(block, computeHeaderChecksum(block, offset))
}

func computeHeaderChecksum(block []byte, offset int64) uint32 {
	checksum := codec.ComputeChecksum(binary.LittleEndian.AppendUint64(nil, uint64(offset)))
	return codec.UpdateChecksum(checksum, block[4:blockHeaderSize])
}

func hasValidChecksum(block []byte, offset int64) bool {
	return binary.LittleEndian.Uint32(block) == computeHeaderChecksum(block, offset)
}

// parseBlockHeader decodes the first blockHeaderSize bytes of the block at offset.
func parseBlockHeader(block []byte, offset int64) (blockHeader, error) {
	return blockHeader{
		flags: blockFlags(block[4]), size: binary.LittleEndian.Uint32(block[5:]), storedSize: binary.LittleEndian.Uint32(block[9:]),
		lastLSN: pg.LSN(binary.LittleEndian.Uint64(block[13:])), payloadChecksum: binary.LittleEndian.Uint32(block[21:]),
	}, compareChecksums("header", binary.LittleEndian.Uint32(block), computeHeaderChecksum(block, offset))
}

func compareChecksums(subject string, expected, actual uint32) error {
	if err := codec.CompareChecksums(expected, actual); err != nil {
		return fmt.Errorf("%s %w", subject, err)
	}
	return nil
}
