package entry

import "pgfanout/internal/base/codec"

// MessagePreviewBlock has the index of a block of a transaction's first row file as its body, and is sent only to an applier.
// In a preview, it follows the entry that has the block's rows. In the transaction's entry, it replaces those rows.
const MessagePreviewBlock MessageKind = 'b'

// AppendPreviewBlock appends a PreviewBlock message.
func AppendPreviewBlock(dst []byte, index int) []byte {
	return FinishMessage(codec.AppendInteger(StartMessage(dst, MessagePreviewBlock), index), len(dst))
}

// ParsePreviewBlock returns the index of a PreviewBlock message.
func ParsePreviewBlock(message Message) (index int, err error) {
	return parseBody(message, codec.ReadInteger[int])
}
