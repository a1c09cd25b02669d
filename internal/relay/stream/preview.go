package stream

import (
	"context"
	"errors"
	"io"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/internal/decode"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/rowfile"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

const previewPollInterval = 20 * time.Millisecond

var errPreviewAborted = errors.New("the transaction has rolled back")

// SendPreview sends the stream of protocol.Client.OpenPreview from the preview's file, until ctx is done.
func SendPreview(ctx context.Context, sender Sender, preview *decode.Preview, file io.ReaderAt) (err error) {
	var filter *publication.Filter
	var position rowfile.Position
	var stored, rows, output []byte
	sent := &sentPreview{preview: preview, startLSN: sender.Log.GetEnd().LSN, rules: map[schema.TableID]publication.RowRules{}}
	filterRows := func(dst []byte, block entry.RowBlock) (_ []byte, err error) {
		if stored, err = position.ReadBlock(stored, file, block.Index); err != nil {
			return nil, err
		}
		if rows, err = rowfile.DecodeBlock(rows, stored); err != nil {
			return nil, err
		}
		return filter.Process(dst, rows)
	}
	for index := 0; err == nil; index++ {
		var block decode.PreviewBlock
		if block, err = sender.waitForPreviewBlock(ctx, preview, index); err != nil {
			return err
		}
		if state := sender.Log.GetState(); filter == nil || filter.GetState().GetLogged() != state {
			filter = publication.NewFilter(sender.Publications, sender.ViewState(state), nil)
			filter.SetRowBlockHandler(filterRows)
		}
		if output, err = filter.Process(output[:0], encodePreviewBlock(block, index)); err != nil {
			return err
		}
		sender.Previews.addBlock(sent, filter, block)
		if output, err = filter.Process(output, entry.AppendEnd(nil)); err == nil && len(output) > 0 {
			output = entry.AppendPreviewBlock(output, index)
			err = sender.Send(output)
		}
	}
	return err
}

// waitForPreviewBlock also waits until the log has the changes of publications that precede the block.
func (s *Sender) waitForPreviewBlock(ctx context.Context, preview *decode.Preview, index int) (decode.PreviewBlock, error) {
	for ; ctx.Err() == nil; _ = task.Sleep(ctx, previewPollInterval) {
		switch blocks, isAborted := preview.GetBlocks(); {
		case isAborted:
			return decode.PreviewBlock{}, errPreviewAborted
		case index < len(blocks):
			return blocks[index], s.Log.WaitForLSN(ctx, blocks[index].LSN)
		}
	}
	return decode.PreviewBlock{}, ctx.Err()
}

// encodePreviewBlock returns an entry without its End message.
func encodePreviewBlock(block decode.PreviewBlock, index int) []byte {
	messages := entry.AppendBegin(nil, &entry.Header{Kind: entry.Commit, LSN: block.LSN, EndLSN: block.LSN})
	rows := entry.RowBlock{Index: index}
	for _, table := range block.Tables {
		messages = entry.AppendTable(messages, table)
		rows.Tables = append(rows.Tables, entry.BlockTable{ID: table.ID, OID: table.OID})
	}
	return entry.AppendRowBlock(messages, rows)
}
