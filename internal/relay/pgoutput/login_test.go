package pgoutput

import (
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/pgoutput/wire"
)

// The address of a pipe is not a loopback address.
func TestOtherAddressRequiresTLS(t *testing.T) {
	t.Parallel()
	client, socket := net.Pipe()
	defer client.Close()
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "reports"}}).Encode(nil)
	go func() { _, _ = client.Write(startup) }()
	if _, _, err := (&Server{}).authenticateClient(t.Context(), wire.NewConn(socket)); !sqlconn.HasErrorCode(err, sqlconn.CodeInvalidAuthorization) {
		t.Fatalf("expected SQLSTATE %s, actual %v", sqlconn.CodeInvalidAuthorization, err)
	}
}
