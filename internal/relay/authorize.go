package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
)

// caller is the sender of a request.
type caller struct {
	identity credential.Identity
	isLocal  bool // see countedConn; permitted everything
}

type connectionKey struct{}

// attachConnection makes the countedConn available to authenticateRequest.
func attachConnection(ctx context.Context, conn net.Conn) context.Context {
	if secure, isSecure := conn.(*tls.Conn); isSecure {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// authenticator checks credentials against the current configuration.
type authenticator struct{ config *configWatcher }

// authenticateRequest identifies the sender of a request. Removing a relay or a subscription from the
// configuration revokes its credential.
func (a authenticator) authenticateRequest(request *http.Request) (caller, error) {
	conn, _ := request.Context().Value(connectionKey{}).(*countedConn)
	if conn.isLocal {
		return caller{isLocal: true}, nil
	}
	identity, err := a.verifyCredential(request.TLS)
	if err != nil {
		return caller{}, protocol.NewError(protocol.CodeForbidden, "%v", err)
	}
	conn.certificate.Store(request.TLS.PeerCertificates[0])
	if err := conn.assignClient(identity.String(), maxConnectionsPerClient); err != nil {
		return caller{}, err
	}
	switch identity.Role {
	case credential.RoleRelay:
		if _, err = a.config.getConfig().GetRelay(identity.Name); err != nil {
			err = protocol.NewError(protocol.CodeForbidden, "relay %s is not in the configuration of relay %s", identity.Name, a.config.relayName)
		}
	case credential.RoleSubscription:
		_, err = a.config.findSubscription(identity.Name)
	default:
	}
	return caller{identity: identity}, err
}

func (a authenticator) verifyCredential(state *tls.ConnectionState) (credential.Identity, error) {
	identity, err := credential.GetPeerIdentity(state)
	if err != nil {
		return identity, fmt.Errorf("%w; run as the relay's user, or use a credential from `pgfanout credentials`", err)
	}
	revocations, err := credential.ReadSharedRevocations(a.config.getConfig().CredentialsDirectory)
	if err != nil {
		return identity, err
	}
	return identity, revocations.CheckCertificate(state.PeerCertificates[0])
}

func (c caller) requireRole(role credential.Role) error {
	if c.isLocal || c.identity.Role == role {
		return nil
	}
	return protocol.NewError(protocol.CodeForbidden, "the request needs a credential of role %s, actual %s", role, c.identity)
}

// requireSlot permits the operator, and a subscription for its own slot.
func (c caller) requireSlot(name string) error {
	if c.requireRole(credential.RoleOperator) == nil || c.identity == (credential.Identity{Role: credential.RoleSubscription, Name: name}) {
		return nil
	}
	return protocol.NewError(protocol.CodeForbidden, "the credential of %s does not permit access to subscription %q", c.identity, name)
}

// readSlotRequest decodes a request into body, and then requires the slot that its field subscription names.
func (c caller) readSlotRequest(request *http.Request, maxSize int64, body any, subscription *string) error {
	if err := protocol.ReadRequest(request, maxSize, body); err != nil {
		return err
	}
	return c.requireSlot(*subscription)
}
