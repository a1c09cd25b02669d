package copysource

import (
	"errors"
	"fmt"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
	"pgfanout/internal/relay/stream"
)

// ErrOldestActiveLSNNotRetained is the error of Relay.PinOldestActiveLSN that another relay would have too.
var ErrOldestActiveLSNNotRetained = errors.New(
	"a copy must wait until the publisher's oldest open or prepared transaction ends, because the relay does not retain the log since its start")

// copyErrorClassifier converts the errors of a copy to those of the protocol.
type copyErrorClassifier struct {
	log          *changelog.Log
	observeError func(error)
}

func (c copyErrorClassifier) decodeText(text string) string {
	return datum.DecodeText(c.log.GetState(), text)
}

// newBlockedError returns a refusal for a cause whose text is in the server encoding.
func (c copyErrorClassifier) newBlockedError(cause error) error {
	return stream.NewBlockedError(c.log, cause)
}

// classifyAccessError is classifyCopyError for a step that reads no table. If it fails because the publisher
// is unreachable or the log is behind, the applier tries another relay.
func (c copyErrorClassifier) classifyAccessError(err error) error {
	_, isRefusal := errors.AsType[*protocol.Error](err)
	if isRefusal || errors.Is(err, ErrOldestActiveLSNNotRetained) || sqlconn.HasErrorCode(err, sqlconn.CodeTooManyConnections) {
		return c.classifyCopyError(err)
	}
	c.observeError(err)
	return err
}

// classifyCopyError converts an error of a snapshot or a range to a refusal. The result does not wrap a
// *ReadError or *GapError, because a later LSN avoids that part of the log.
func (c copyErrorClassifier) classifyCopyError(err error) error {
	c.observeError(err)
	if _, isRefusal := errors.AsType[*protocol.Error](err); isRefusal || err == nil {
		return err
	}
	_, isFailure := errors.AsType[*failure.Error](err)
	_, isUnreadable := errors.AsType[*stream.ReadError](err)
	sqlState := sqlconn.GetErrorCode(err)
	class := sqlState[:min(len(sqlState), 2)]
	switch {
	case sqlState == sqlconn.CodeInsufficientPrivilege:
		return c.newBlockedError(fmt.Errorf(
			"%w; on the publisher, grant the relay's role SELECT on the table and USAGE on its schema, and BYPASSRLS if the table has row security", err))
	case isFailure, class == "22": // data exception: the row filter fails for a row
		return c.newBlockedError(err)
	case isUnreadable, errors.Is(err, publisher.ErrRewritten), errors.Is(err, publication.ErrMissingValue), class == "42", class == "3F": // DDL has removed a name
		return &protocol.Error{Code: protocol.CodeCopyOutdated, Message: c.decodeText(err.Error())}
	default:
		return &protocol.Error{Code: protocol.CodeCopyPostponed, Message: c.decodeText(err.Error())}
	}
}
