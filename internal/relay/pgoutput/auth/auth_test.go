package auth

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/base/verifier"
	"pgfanout/internal/relay/pgoutput/message"
	"pgfanout/internal/relay/pgoutput/wire"
)

// scriptedSocket has a fixed input, and discards its output.
type scriptedSocket struct {
	net.Conn
	input *bytes.Reader
}

func (s scriptedSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (scriptedSocket) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedSocket) SetDeadline(time.Time) error       { return nil }

func encodeMessages(messages ...pgproto3.FrontendMessage) (encoded []byte) {
	for _, current := range messages {
		encoded, _ = current.Encode(encoded)
	}
	return encoded
}

// No fixed input can authenticate, because the server's nonce is random. The rest of the input is read as that of a session.
func FuzzConnection(f *testing.F) {
	passwordVerifier, err := verifier.Create("password")
	if err != nil {
		f.Fatal(err)
	}
	login := encodeMessages(
		&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion32, Parameters: map[string]string{"user": "reports", "_pq_.other": "on"}},
		&pgproto3.SASLInitialResponse{AuthMechanism: mechanismPlain, Data: []byte("n,,n=,r=nonce")},
		&pgproto3.SASLResponse{Data: []byte("c=biws,r=nonce,p=AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=")})
	f.Add(slices.Concat(encodeMessages(&pgproto3.GSSEncRequest{}), login))
	f.Add(slices.Concat(login, encodeMessages(&pgproto3.Query{String: "IDENTIFY_SYSTEM"}, &pgproto3.CopyData{Data: bytes.Repeat([]byte("r"), 34)}, &pgproto3.CopyDone{},
		&pgproto3.Bind{Parameters: [][]byte{{1}}}, &pgproto3.Parse{ParameterOIDs: []uint32{1}}, &pgproto3.FunctionCall{Arguments: [][]byte{{1}}})))
	f.Add(encodeMessages(&pgproto3.SSLRequest{}))
	f.Add(encodeMessages(&pgproto3.CancelRequest{ProcessID: 1, SecretKey: []byte("1234")}))
	f.Fuzz(func(t *testing.T, input []byte) {
		conn := wire.NewConn(scriptedSocket{input: bytes.NewReader(input)})
		packet, err := conn.ReceiveStartup(func() (*tls.Certificate, error) { return nil, nil })
		if startup, isStartup := packet.(*pgproto3.StartupMessage); isStartup {
			if Authenticate(conn, startup.Parameters["user"], map[string]string{"reports": passwordVerifier}) == nil {
				t.Fatal("the input is authenticated")
			}
			err = conn.FinishLogin()
		}
		for err == nil {
			packet, err = conn.ReceiveMessage()
			if data, isData := packet.(*pgproto3.CopyData); isData {
				_, err = message.ParseFeedback(data.Data)
			}
		}
	})
}

func TestUnknownUserResemblesKnownUser(t *testing.T) {
	t.Parallel()
	passwordVerifier, _ := verifier.Create("password")
	verifiers := map[string]string{"reports": passwordVerifier, "other": passwordVerifier}
	known, unknown := findCredentials("reports", verifiers), findCredentials("absent", verifiers)
	if unknown.Iters != known.Iters || len(unknown.Salt) != len(known.Salt) ||
		unknown.Salt != findCredentials("absent", verifiers).Salt || unknown.Salt == findCredentials("missing", verifiers).Salt {
		t.Fatalf("expected a stable salt for each user with the parameters %+v, actual %+v", known.KeyFactors, unknown.KeyFactors)
	}
}
