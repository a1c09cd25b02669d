package protocol

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"pgfanout/internal/base/codec"
)

// frameKind is the first byte of a frame: one kind, ORed with any flags.
type frameKind uint8

const (
	frameKeepalive frameKind = 1 // empty
	frameInfo      frameKind = 2 // StreamInfo as JSON
	frameError     frameKind = 3 // Error as JSON
	frameData      frameKind = 4 // whole messages of package entry
	frameWake      frameKind = 5 // empty

	flagCompressed frameKind = 0x40 // the payload is an S2 block
	flagContinued  frameKind = 0x80 // the payload continues in the next frame
)

const (
	frameHeaderSize = 5
	// maxFrameSize limits the payload of a frame, both before and after compression.
	maxFrameSize = 1 << 20
	// maxPayloadSize limits a payload that spans frames. It is the size of the largest message.
	maxPayloadSize = math.MaxUint32
	// minCompressedSize is the payload size below which compression saves less than one packet.
	minCompressedSize = 1024
)

// appendFrame appends one frame, whose payload must not exceed maxFrameSize.
func appendFrame(dst []byte, kind frameKind, payload []byte, shouldCompress bool) []byte {
	start := len(dst)
	dst = append(dst, byte(kind), 0, 0, 0, 0)
	size := 0
	if shouldCompress && len(payload) >= minCompressedSize {
		dst = slices.Grow(dst, s2.MaxEncodedLen(len(payload)))
		size = len(s2.Encode(dst[len(dst):cap(dst)], payload))
	}
	if size > 0 && size < len(payload) {
		dst = dst[:len(dst)+size]
		dst[start] |= byte(flagCompressed)
	} else {
		dst = append(dst, payload...)
	}
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-frameHeaderSize))
	return dst
}

// frameWriter encodes frames.
type frameWriter struct {
	output         io.WriteCloser
	shouldCompress bool
	buffer         []byte
}

func (w *frameWriter) writePayload(kind frameKind, payload []byte) error {
	for {
		size := len(payload)
		flags := kind
		if size > maxFrameSize {
			size = maxFrameSize
			flags = kind | flagContinued
		}
		w.buffer = appendFrame(w.buffer[:0], flags, payload[:size], w.shouldCompress)
		if _, err := w.output.Write(w.buffer); err != nil {
			_ = w.output.Close() // no frame may follow a partial one
			return err
		}
		if payload = payload[size:]; len(payload) == 0 {
			return nil
		}
	}
}

// frameReader decodes frames.
type frameReader struct {
	source     io.Reader
	header     [frameHeaderSize]byte
	compressed []byte
	// admitLargePayload, unless nil, precedes the allocation of a large payload.
	admitLargePayload func(size int) error
	handleWake        func() // may be nil
}

// readPayload returns the next payload that is not of a keepalive or wake frame, in a new buffer.
func (r *frameReader) readPayload() (frameKind, []byte, error) {
	var payload []byte
	for {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return 0, nil, err
		}
		flags := frameKind(r.header[0])
		size := int(binary.LittleEndian.Uint32(r.header[1:]))
		kind := flags &^ (flagCompressed | flagContinued)
		isContinued := flags&flagContinued != 0
		if kind < frameKeepalive || kind > frameWake || size > maxFrameSize || len(payload) > maxPayloadSize ||
			(kind != frameData && (isContinued || len(payload) > 0)) {
			return 0, nil, fmt.Errorf("read frame of kind %#x and length %d: %w", r.header[0], size, codec.ErrMalformed)
		}
		var err error
		if flags&flagCompressed != 0 {
			payload, err = r.appendDecompressed(payload, size)
		} else {
			payload, err = r.appendBytes(payload, size)
		}
		switch {
		case err != nil:
			return 0, nil, err
		case kind == frameKeepalive, kind == frameWake:
			if payload = nil; kind == frameWake && r.handleWake != nil {
				r.handleWake()
			}
		case !isContinued:
			return kind, payload, nil
		}
		if payload, err = r.reserveLastMessage(payload); err != nil {
			return 0, nil, err
		}
	}
}

func (r *frameReader) appendBytes(dst []byte, size int) ([]byte, error) {
	dst = slices.Grow(dst, size)[:len(dst)+size]
	_, err := io.ReadFull(r.source, dst[len(dst)-size:])
	return dst, err
}

func (r *frameReader) appendDecompressed(dst []byte, compressedSize int) (_ []byte, err error) {
	r.compressed, err = r.appendBytes(r.compressed[:0], compressedSize)
	if err != nil {
		return nil, err
	}
	size, err := s2.DecodedLen(r.compressed)
	if err == nil && size <= maxFrameSize {
		dst = slices.Grow(dst, size)[:len(dst)+size]
		if _, err = s2.Decode(dst[len(dst)-size:], r.compressed); err == nil {
			return dst, nil
		}
	}
	return nil, fmt.Errorf("decompress frame of length %d: %w", compressedSize, codec.ErrMalformed)
}
