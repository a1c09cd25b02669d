package stream

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
)

// MessageHandler consumes whole messages, which are valid only during the call.
type MessageHandler func(messages []byte) error

// NewTransform returns a MessageHandler that passes the output of transform, if there is any, to next.
func NewTransform(transform func(dst, messages []byte) ([]byte, error), next MessageHandler) MessageHandler {
	var buffer []byte
	return func(messages []byte) error {
		output, err := transform(buffer[:0], messages)
		if cap(output) <= maxRetainedBufferSize {
			buffer = output
		}
		if err != nil || len(output) == 0 {
			return err
		}
		return next(output)
	}
}

// maxRetainedBufferSize prevents one large row from enlarging a buffer permanently.
const maxRetainedBufferSize = 1 << 20

// NewFilterHandler returns a MessageHandler that converts log messages to a subscription's messages.
func NewFilterHandler(filter *publication.Filter, next MessageHandler) MessageHandler {
	return NewTransform(filter.Process, next)
}

// NewMessageConverter returns a MessageHandler that passes what appendMessage appends for each message.
func NewMessageConverter(appendMessage func(dst []byte, message entry.Message) ([]byte, error), next MessageHandler) MessageHandler {
	return NewTransform(func(dst, messages []byte) ([]byte, error) {
		err := entry.ForEachMessage(messages, func(message entry.Message) (err error) {
			dst, err = appendMessage(dst, message)
			return err
		})
		return dst, err
	}, next)
}

// NewMessageFilter returns a MessageHandler that passes the messages for which isSelected returns true.
func NewMessageFilter(isSelected func(entry.Message) (bool, error), next MessageHandler) MessageHandler {
	return NewMessageConverter(func(dst []byte, message entry.Message) ([]byte, error) {
		shouldPass, err := isSelected(message)
		if shouldPass {
			dst = append(dst, message...)
		}
		return dst, err
	}, next)
}

// NewSelector returns a MessageHandler that passes the entries for which isSelected returns true, and the
// Table messages of all other entries, to which later rows may refer.
func NewSelector(isSelected func(*entry.Header) bool, next MessageHandler) MessageHandler {
	var header entry.Header
	isPassing := false
	return NewMessageFilter(func(message entry.Message) (bool, error) {
		if message.GetKind() == entry.MessageBegin {
			if err := entry.ParseBegin(message, &header); err != nil {
				return false, err
			}
			isPassing = isSelected(&header)
		}
		return isPassing || message.GetKind() == entry.MessageTable, nil
	}, next)
}

// NewUnwrapper returns a MessageHandler that removes Begin and End messages, so that the contents of entries
// become part of an enclosing entry.
func NewUnwrapper(next MessageHandler) MessageHandler {
	return NewMessageFilter(func(message entry.Message) (bool, error) {
		return message.GetKind() != entry.MessageBegin && message.GetKind() != entry.MessageEnd, nil
	}, next)
}

// outputBufferSize is the size up to which an OutputBuffer collects messages.
const outputBufferSize = 256 << 10

// OutputBuffer collects small writes for the next MessageHandler.
type OutputBuffer struct {
	Next     MessageHandler
	Messages []byte
}

func (b *OutputBuffer) Write(messages []byte) error {
	if len(b.Messages)+len(messages) > outputBufferSize {
		if err := b.Flush(); err != nil {
			return err
		}
	}
	if len(messages) > outputBufferSize {
		return b.Next(messages)
	}
	b.Messages = append(b.Messages, messages...)
	return nil
}

func (b *OutputBuffer) Flush() error {
	messages := b.Messages
	if len(messages) == 0 {
		return nil
	}
	b.Messages = messages[:0]
	return b.Next(messages)
}
