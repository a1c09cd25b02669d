package target

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// maxNameSize is the size to which the input function of type name truncates a text.
const maxNameSize = 63

const nameRemedy = "use type text instead of name on the subscriber"

// errUnknownNameSize reports a name with a character that package charset cannot convert.
var errUnknownNameSize = errors.New("its exact size is unknown")

// chooseValueCheck returns typeNode.checkValue for the subscriber of conn.
func chooseValueCheck(conn *pgx.Conn, oid pg.OID) func(data []byte) error {
	getParameter := conn.PgConn().ParameterStatus
	encoding, serverEncoding := cmp.Or(sqlconn.GetTranscodedEncoding(conn), getParameter("client_encoding")), getParameter("server_encoding")
	switch {
	case oid == datum.IntervalOID:
		var majorVersion int
		if _, _ = fmt.Sscanf(getParameter("server_version"), "%d", &majorVersion); majorVersion < datum.FirstInfiniteIntervalVersion {
			return datum.CheckInterval
		}
	case oid == datum.NameOID && charset.MayGrow(encoding, serverEncoding):
		return func(data []byte) error { return checkNameSize(encoding, serverEncoding, data) }
	}
	return nil
}

func checkNameSize(encoding, serverEncoding string, name []byte) error {
	switch size, isExact := charset.GetConvertedSize(encoding, serverEncoding, name); {
	case size <= maxNameSize:
		return nil
	case isExact:
		return fmt.Errorf("a value of type name has %d bytes in the subscriber's encoding: the limit is %d; %s", size, maxNameSize, nameRemedy)
	default:
		return fmt.Errorf("a value of type name may have %d bytes in the subscriber's encoding, and %w: the limit is %d; %s", size, errUnknownNameSize, maxNameSize, nameRemedy)
	}
}

// CheckAddedValue refuses the value of a new column with the publisher's type if the subscriber would silently change it.
func CheckAddedValue(conn *pgx.Conn, table schema.TableName, column schema.Column, value entry.Value) error {
	for _, oid := range []pg.OID{datum.NameOID, datum.IntervalOID} {
		if check := chooseValueCheck(conn, oid); check != nil && !value.IsNull() {
			if err := datum.VisitValues(column.Type, value.GetData(), oid, check); err != nil {
				return failure.FromError(err, failure.CodeUnsupportedType).WithTable(table).WithColumn(column.Name)
			}
		}
	}
	return nil
}
