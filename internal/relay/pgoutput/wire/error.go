package wire

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// The SQLSTATE codes that the server sends and package sqlconn lacks.
const (
	CodeConnectionFailure    = "08006"
	CodeProtocolViolation    = "08P01"
	CodeActiveTransaction    = "25001"
	CodeFailedTransaction    = "25P02"
	CodeInvalidPassword      = "28P01"
	CodeInvalidDatabase      = "3D000"
	CodeInvalidName          = "42602"
	CodeDuplicateObject      = "42710"
	CodeLimitExceeded        = "53400"
	CodeNotInRequiredState   = "55000"
	CodeObjectInUse          = "55006"
	CodeQueryCanceled        = "57014"
	CodeAdministratorRequest = "57P01"
	CodeSystemError          = "58000"
)

// Severity is the level of an ErrorResponse.
type Severity string

// The severities. After SeverityFatal the server closes the connection.
const (
	SeverityWarning Severity = "WARNING"
	SeverityError   Severity = "ERROR"
	SeverityFatal   Severity = "FATAL"
)

// NewError returns an error that reaches the client with the SQLSTATE code.
func NewError(code, format string, arguments ...any) *pgconn.PgError {
	return &pgconn.PgError{Severity: string(SeverityError), Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewResponse converts err for a client. An error without a SQLSTATE gets CodeSystemError.
func NewResponse(severity Severity, err error) *pgproto3.ErrorResponse {
	coded, hasCode := errors.AsType[*pgconn.PgError](err)
	if !hasCode {
		coded = NewError(CodeSystemError, "%v", err)
	}
	return &pgproto3.ErrorResponse{
		Severity: string(severity), SeverityUnlocalized: string(severity), Code: coded.Code, Message: coded.Message, Detail: coded.Detail, Hint: coded.Hint,
	}
}
