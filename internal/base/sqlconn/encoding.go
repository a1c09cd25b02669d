package sqlconn

import (
	"context"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/charset"
)

// SetEncoding selects the encoding of the text that conn sends and receives, unless encoding is empty.
//
// If the server has no conversion for it, client_encoding is UTF8 and a transcoder converts each message.
// Two things then differ, for which callers test GetTranscodedEncoding: the bytea of a send function has UTF-8,
// and so must COPY data and the binary parameters of a statement that was not described.
func SetEncoding(ctx context.Context, conn *pgx.Conn, encoding string) error {
	if encoding == "" {
		return nil
	}
	clientEncoding, transcodedEncoding := encoding, ""
	if isNeeded, err := needsTranscoder(ctx, conn, encoding); err != nil {
		return err
	} else if isNeeded {
		clientEncoding, transcodedEncoding = "UTF8", encoding
	}
	_, err := conn.Exec(ctx, "SELECT pg_catalog.set_config('client_encoding', $1, false)", clientEncoding)
	if HasErrorCode(err, CodeFeatureNotSupported, CodeInvalidParameterValue) {
		return fmt.Errorf("PostgreSQL cannot convert the publisher's encoding %s to the subscriber's; create the subscriber's database in UTF8 or %[1]s: %w", encoding, err)
	}
	if err != nil || transcodedEncoding == GetTranscodedEncoding(conn) {
		return err
	}
	// A transcoder has the types only of the statements that are prepared through it.
	if err = conn.DeallocateAll(ctx); err != nil {
		return err
	}
	return installTranscoder(ctx, conn.PgConn(), transcodedEncoding)
}

func needsTranscoder(ctx context.Context, conn *pgx.Conn, encoding string) (isNeeded bool, err error) {
	serverEncoding := conn.PgConn().ParameterStatus("server_encoding")
	if encoding == serverEncoding || !charset.IsConvertedThroughUTF8(encoding) || !charset.IsConvertedThroughUTF8(serverEncoding) || !charset.IsSupported(encoding) {
		return false, nil
	}
	err = conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pg_catalog.pg_conversion WHERE condefault AND connamespace = 'pg_catalog'::pg_catalog.regnamespace
		AND conforencoding = pg_catalog.pg_char_to_encoding($1) AND contoencoding = pg_catalog.pg_char_to_encoding($2))`, encoding, serverEncoding).Scan(&isNeeded)
	return isNeeded, err
}

// GetTranscodedEncoding returns the argument of SetEncoding if a transcoder converts from it, or else "".
func GetTranscodedEncoding(conn *pgx.Conn) string {
	if socket, isInstalled := conn.PgConn().Conn().(*transcoder); isInstalled {
		return socket.encoding
	}
	return ""
}

// installTranscoder replaces the socket of an idle connection. Channel binding needs the TLS socket itself during the login.
func installTranscoder(ctx context.Context, conn *pgconn.PgConn, encoding string) error {
	if err := conn.SyncConn(ctx); err != nil {
		return err
	}
	if socket, isInstalled := conn.Conn().(*transcoder); isInstalled {
		socket.encoding = encoding
		return nil
	}
	hijacked, err := conn.Hijack()
	if err != nil {
		return err
	}
	hijacked.Conn = &transcoder{Conn: hijacked.Conn, encoding: encoding, statements: map[string]*statementTypes{}, portals: map[string]*portalFields{}}
	constructed, err := pgconn.Construct(hijacked)
	if err == nil {
		// pgx.Conn has no constructor for a PgConn. The copied mutex has never been locked.
		reflect.ValueOf(conn).Elem().Set(reflect.ValueOf(constructed).Elem())
	}
	return err
}
