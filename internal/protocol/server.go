package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"pgfanout/internal/format/failure"
)

const jsonContentType = "application/json"

// NewError returns a refusal with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewBlockedError returns the refusal for a failure, whose text is in UTF-8. Message has the remedy too,
// which an applier without CapabilityTypedFailures cannot derive.
func NewBlockedError(cause *failure.Error, subscription string) *Error {
	return &Error{Code: CodeBlocked, Message: cause.Describe(subscription), LSN: cause.LSN, Failure: cause}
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
func ReadRequest(writer http.ResponseWriter, request *http.Request, maxSize int64, value any) error {
	if actual := request.Header.Get("Content-Type"); actual != jsonContentType {
		return NewError(CodeBlocked, "invalid request: expected Content-Type %s, actual %q", jsonContentType, actual)
	}
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxSize)).Decode(value); err != nil {
		return NewError(CodeBlocked, "invalid request body: %v", err)
	}
	return nil
}

var statusByCode = map[ErrorCode]int{
	CodeLost: http.StatusGone, CodeUnavailable: http.StatusServiceUnavailable,
	CodeBlocked: http.StatusConflict, CodeForbidden: http.StatusForbidden,
}

// WriteResponse writes value as JSON if err is nil, and otherwise a refusal.
func WriteResponse(writer http.ResponseWriter, value any, err error) {
	writer.Header().Set("Content-Type", jsonContentType)
	if err != nil {
		refusal := toRefusal(err)
		writer.WriteHeader(statusByCode[refusal.Code])
		value = refusal
	}
	_ = json.NewEncoder(writer).Encode(value) // fails only if the client has disconnected
}
