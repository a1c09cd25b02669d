package stream

import (
	"pgfanout/internal/format/entry"
	"pgfanout/internal/publication"
)

// messageHandler consumes whole messages, which are valid only during the call.
type messageHandler func(messages []byte) error

// newTransform returns a messageHandler that passes the output of transform, if there is any, to next.
func newTransform(transform func(dst, messages []byte) ([]byte, error), next messageHandler) messageHandler {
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

// newFilterHandler returns a messageHandler that converts log messages to a subscription's messages.
func newFilterHandler(filter *publication.Filter, next messageHandler) messageHandler {
	return newTransform(filter.Process, next)
}

// newMessageConverter returns a messageHandler that passes what appendMessage appends for each message.
func newMessageConverter(appendMessage func(dst []byte, message entry.Message) ([]byte, error), next messageHandler) messageHandler {
	return newTransform(func(dst, messages []byte) ([]byte, error) {
		err := entry.ForEachMessage(messages, func(message entry.Message) (err error) {
			dst, err = appendMessage(dst, message)
			return err
		})
		return dst, err
	}, next)
}

// newMessageFilter returns a messageHandler that passes the messages for which isSelected returns true.
func newMessageFilter(isSelected func(entry.Message) (bool, error), next messageHandler) messageHandler {
	return newMessageConverter(func(dst []byte, message entry.Message) ([]byte, error) {
		shouldPass, err := isSelected(message)
		if shouldPass {
			dst = append(dst, message...)
		}
		return dst, err
	}, next)
}

// newSelector returns a messageHandler that passes the entries for which isSelected returns true, and the
// Table messages of all other entries, to which later rows may refer.
func newSelector(isSelected func(*entry.Header) bool, next messageHandler) messageHandler {
	var header entry.Header
	isPassing := false
	return newMessageFilter(func(message entry.Message) (bool, error) {
		if message.GetKind() == entry.MessageBegin {
			if err := entry.ParseBegin(message, &header); err != nil {
				return false, err
			}
			isPassing = isSelected(&header)
		}
		return isPassing || message.GetKind() == entry.MessageTable, nil
	}, next)
}

// newUnwrapper returns a messageHandler that removes Begin and End messages, so that the contents of entries
// become part of an enclosing entry.
func newUnwrapper(next messageHandler) messageHandler {
	return newMessageFilter(func(message entry.Message) (bool, error) {
		return message.GetKind() != entry.MessageBegin && message.GetKind() != entry.MessageEnd, nil
	}, next)
}

// outputBufferSize is the size up to which an outputBuffer collects messages.
const outputBufferSize = 256 << 10

// outputBuffer collects small writes for the next messageHandler.
type outputBuffer struct {
	next     messageHandler
	messages []byte
}

func (b *outputBuffer) write(messages []byte) error {
	if len(b.messages)+len(messages) > outputBufferSize {
		if err := b.flush(); err != nil {
			return err
		}
	}
	if len(messages) > outputBufferSize {
		return b.next(messages)
	}
	b.messages = append(b.messages, messages...)
	return nil
}

func (b *outputBuffer) flush() error {
	messages := b.messages
	if len(messages) == 0 {
		return nil
	}
	b.messages = messages[:0]
	return b.next(messages)
}
