package protocol

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/semaphore"

	"pgfanout/internal/format/failure"
)

const (
	jsonContentType = "application/json"
	// maxRequestElementCount bounds the memory of a decoded request, in which an element of 3 bytes can
	// occupy 48. A table of StreamRequest.CopyTables has two elements.
	maxRequestElementCount = 250_000
	// maxUnbudgetedBodySize is the size up to which a request does not wait for large ones.
	maxUnbudgetedBodySize = 32 << 10
)

// bodyBudget limits the bytes of the request bodies that are being read and decoded.
var bodyBudget = semaphore.NewWeighted(2 * MaxBodySize)

// NewError returns a refusal with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewBlockedError returns the refusal for a failure, whose text is in UTF-8. Message has the remedy too.
func NewBlockedError(cause *failure.Error, subscription string) *Error {
	return &Error{Code: CodeBlocked, Message: cause.Describe(subscription), LSN: cause.LSN, Failure: cause}
}

// NewVersionError returns the refusal of a request whose path this version lacks. Its code lets the
// client try a relay that has not been upgraded yet.
func NewVersionError(relayName string) *Error {
	refusal := NewBlockedError(failure.New(failure.CodeFormatMismatch, "relay %s accepts only protocol %s, and the request is from another release", relayName, Version), "")
	refusal.Code = CodeUnavailable
	return refusal
}

// HasCode reports whether err is a refusal with one of codes.
func HasCode(err error, codes ...ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && slices.Contains(codes, refusal.Code)
}

// toRefusal classifies any error that is not a refusal as CodeUnavailable.
func toRefusal(err error) *Error {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal
	}
	return &Error{Code: CodeUnavailable, Message: err.Error()}
}

// ReadRequest decodes a JSON request body of at most maxSize bytes into value. It requires the JSON
// content type, which a web page cannot send to a loopback address without the server's consent.
func ReadRequest(request *http.Request, maxSize int64, value any) error {
	if actual := request.Header.Get("Content-Type"); actual != jsonContentType {
		return NewError(CodeBlocked, "invalid request: expected Content-Type %s, actual %q", jsonContentType, actual)
	}
	size := request.ContentLength
	if size < 0 || size > maxSize {
		return NewError(CodeBlocked, "invalid request body: expected a Content-Length of at most %d, actual %d", maxSize, size)
	}
	if size > maxUnbudgetedBodySize {
		ctx, cancel := context.WithTimeout(request.Context(), ReadTimeout/2)
		defer cancel()
		if bodyBudget.Acquire(ctx, size) != nil {
			return NewError(CodeUnavailable, "the relay is reading other large requests, and has no memory for one of %d bytes", size)
		}
		defer bodyBudget.Release(size)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(request.Body, body)
	if elementCount := bytes.Count(body, []byte(",")); err == nil && elementCount > maxRequestElementCount {
		err = fmt.Errorf("expected at most %d JSON elements, actual %d", maxRequestElementCount, elementCount)
	}
	if err == nil {
		err = json.Unmarshal(body, value)
	}
	if err != nil {
		return NewError(CodeBlocked, "invalid request body: %v", err)
	}
	return nil
}

var statusByCode = map[ErrorCode]int{
	CodeLost: http.StatusGone, CodeUnavailable: http.StatusServiceUnavailable,
	CodeBlocked: http.StatusConflict, CodeInvalid: http.StatusBadRequest, CodeForbidden: http.StatusForbidden,
}

// WriteResponse writes value as JSON if err is nil, and otherwise a refusal.
func WriteResponse(writer http.ResponseWriter, value any, err error) {
	writer.Header().Set("Content-Type", jsonContentType)
	if err != nil {
		refusal := toRefusal(err)
		writer.WriteHeader(cmp.Or(statusByCode[refusal.Code], http.StatusConflict))
		value = refusal
	}
	_ = json.NewEncoder(writer).Encode(value) // fails only if the client has disconnected
}
