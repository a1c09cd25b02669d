// Package auth authenticates a client with SCRAM-SHA-256, and over TLS also offers SCRAM-SHA-256-PLUS.
package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"pgfanout/internal/base/verifier"
	"pgfanout/internal/relay/pgoutput/wire"
)

const (
	mechanismPlain = "SCRAM-SHA-256"
	mechanismBound = "SCRAM-SHA-256-PLUS"
)

// Authenticate returns nil if the client knows the password of user. verifiers maps each user to its verifier. An unknown
// user gets the same exchange as a wrong password. The caller sends AuthenticationOk.
func Authenticate(conn *wire.Conn, user string, verifiers map[string]string) error {
	conversation, mechanisms, err := newConversation(findCredentials(user, verifiers), conn.Certificate)
	if err != nil {
		return err
	}
	first, err := exchangeMessages[*pgproto3.SASLInitialResponse](conn, &pgproto3.AuthenticationSASL{AuthMechanisms: mechanisms}, pgproto3.AuthTypeSASL)
	if err != nil {
		return err
	}
	requestsBinding := len(first.Data) > 0 && first.Data[0] == 'p'
	if !slices.Contains(mechanisms, first.AuthMechanism) || requestsBinding != (first.AuthMechanism == mechanismBound) {
		return wire.NewError(wire.CodeProtocolViolation, "expected one of the SASL mechanisms %q, with its channel binding flag", mechanisms)
	}
	challenge, err := conversation.Step(string(first.Data))
	if err != nil {
		return wire.NewError(wire.CodeProtocolViolation, "malformed SCRAM message: %.200q", err.Error())
	}
	final, err := exchangeMessages[*pgproto3.SASLResponse](conn, &pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}, pgproto3.AuthTypeSASLContinue)
	if err != nil {
		return err
	}
	signature, err := conversation.Step(string(final.Data))
	if err != nil || !conversation.Valid() {
		return wire.NewError(wire.CodeInvalidPassword, "password authentication failed for user %.63q", user)
	}
	conn.Send(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	return nil
}

// findCredentials gives an unknown user a salt that is stable and unpredictable, and no key that a proof can match.
func findCredentials(user string, verifiers map[string]string) scram.StoredCredentials {
	if credentials, err := verifier.Parse(verifiers[user]); err == nil {
		return credentials
	}
	digest := sha256.Sum256(fmt.Append(nil, verifiers, user)) // a map is printed in the order of its keys
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(digest[:verifier.SaltSize]), Iters: verifier.IterationCount}}
}

// newConversation ignores the user name inside the exchange, as PostgreSQL does. certificate is nil without TLS.
func newConversation(credentials scram.StoredCredentials, certificate *x509.Certificate) (_ *scram.ServerConversation, mechanisms []string, _ error) {
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil {
		return nil, nil, err
	}
	if certificate == nil {
		return server.NewConversation(), []string{mechanismPlain}, nil
	}
	binding, err := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}})
	return server.NewConversationWithChannelBinding(binding), []string{mechanismBound, mechanismPlain}, err
}

func exchangeMessages[Response pgproto3.FrontendMessage](conn *wire.Conn, request pgproto3.BackendMessage, authType uint32) (response Response, err error) {
	conn.Send(request)
	if err = conn.SetAuthType(authType); err == nil {
		err = conn.Flush()
	}
	if err != nil {
		return response, err
	}
	message, err := conn.ReceiveMessage()
	response, isExpected := message.(Response)
	if err == nil && !isExpected {
		err = wire.NewError(wire.CodeProtocolViolation, "expected a SASL response, actual %T", message)
	}
	return response, err
}
