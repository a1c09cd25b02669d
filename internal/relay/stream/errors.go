package stream

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publisher"
)

const codeTooManyConnections = "53300"

// ErrOldestActiveLSNNotRetained is the error of Relay.PinOldestActiveLSN that another relay would have too.
var ErrOldestActiveLSNNotRetained = errors.New(
	"a copy must wait until the publisher's oldest open or prepared transaction ends, because the relay does not retain the log since its start")

func (o *Options) decodeText(text string) string { return datum.DecodeText(o.Log.GetState(), text) }

// newBlockedError returns a refusal for a cause whose text is in the server encoding.
func (o *Options) newBlockedError(cause error) error {
	return protocol.NewBlockedError(failure.FromError(cause, failure.CodeUnclassified).ConvertText(o.decodeText), "NAME")
}

// classifyAccessError is classifyCopyError for a step that reads no table. If it fails because the publisher
// is unreachable or the log is behind, the applier tries another relay.
func (o *Options) classifyAccessError(err error) error {
	_, isRefusal := errors.AsType[*protocol.Error](err)
	if isRefusal || errors.Is(err, ErrOldestActiveLSNNotRetained) || sqlconn.HasErrorCode(err, codeTooManyConnections) {
		return o.classifyCopyError(err)
	}
	o.reportCorruption(err)
	return err
}

// classifyCopyError converts an error of a snapshot or a range to a refusal. The result does not wrap a
// *ReadError or *GapError, because a later LSN avoids that part of the log.
func (o *Options) classifyCopyError(err error) error {
	o.reportCorruption(err)
	if _, isRefusal := errors.AsType[*protocol.Error](err); isRefusal || err == nil {
		return err
	}
	_, isFailure := errors.AsType[*failure.Error](err)
	_, isUnreadable := errors.AsType[*ReadError](err)
	sqlState := sqlconn.GetErrorCode(err)
	class := sqlState[:min(len(sqlState), 2)]
	switch {
	case sqlState == sqlconn.CodeInsufficientPrivilege:
		return o.newBlockedError(fmt.Errorf(
			"%w; on the publisher, grant the relay's role SELECT on the table and USAGE on its schema, and BYPASSRLS if the table has row security", err))
	case isFailure, class == "22": // data exception: the row filter fails for a row
		return o.newBlockedError(err)
	case isUnreadable, errors.Is(err, publisher.ErrRewritten), class == "42", class == "3F": // DDL has removed a name
		return &protocol.Error{Code: protocol.CodeCopyOutdated, Message: o.decodeText(err.Error())}
	default:
		return &protocol.Error{Code: protocol.CodeCopyPostponed, Message: o.decodeText(err.Error())}
	}
}
