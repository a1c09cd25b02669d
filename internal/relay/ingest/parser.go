package ingest

import (
	"context"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode"
)

// batchCount limits the batches that are parsed and not yet decoded, and so the cores that convert rows.
const batchCount = 16

// parsedChunk holds the records of a chunk, or of the part of it that the gate has released.
type parsedChunk struct {
	batch  *decode.Batch
	endLSN pg.LSN
	buffer []byte // the chunk's data, if batch is the last that refers to it
}

// parser turns the receiver's chunks into checked records, on its own goroutine.
type parser struct {
	source  *receiver
	decoder *decode.Decoder // only for Parse and ConvertAhead
	gate    *shutdownWaiter
	batches *pool[*decode.Batch]
	output  chan parsedChunk // closed after err is set; has room for every batch
	err     error
}

func newParser(gate *shutdownWaiter, decoder *decode.Decoder) *parser {
	return &parser{
		source: gate.source, decoder: decoder, gate: gate,
		batches: newPool(batchCount, func() *decode.Batch { return &decode.Batch{} }), output: make(chan parsedChunk, batchCount),
	}
}

func (p *parser) run(ctx context.Context) {
	defer close(p.output)
	for received, isOpen := p.gate.receiveChunk(); isOpen; received, isOpen = p.gate.receiveChunk() {
		p.err = p.parseChunk(ctx, received)
		if p.err != nil {
			return
		}
	}
	p.err = p.source.err
}

func (p *parser) parseChunk(ctx context.Context, received chunk) error {
	for start, data := received.start, received.data; len(data) > 0; {
		size, err := p.gate.waitForRelease(start, len(data))
		if err != nil {
			return err
		}
		parsed := parsedChunk{endLSN: start + pg.LSN(size)}
		parsed.batch, err = p.batches.acquire(ctx)
		if err != nil {
			return err
		}
		if size == len(data) && !received.isCopy {
			parsed.buffer = received.data
		}
		err = p.decoder.Parse(parsed.batch, received.timeline, start, data[:size])
		// An idle decoder converts the rows itself, which saves a wake-up of another goroutine.
		if p.batches.countAcquired() > 1 {
			p.decoder.ConvertAhead(parsed.batch)
		}
		p.output <- parsed
		if err != nil {
			return err
		}
		start = start + pg.LSN(size)
		data = data[size:]
	}
	return nil
}

// recycleChunk allows the reuse of a chunk that has been decoded.
func (p *parser) recycleChunk(parsed parsedChunk) {
	p.batches.release(parsed.batch)
	if parsed.buffer != nil {
		p.source.buffers.release(parsed.buffer)
	}
}
