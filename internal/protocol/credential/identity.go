// Package credential creates and loads the TLS credentials of a topology.
//
// A private certificate authority signs one credential for each relay, each subscription and the
// operator. Both ends of a connection present one. The identity is the certificate's subject
// (organizational unit = role, common name = name), so addresses and host names may change freely.
// Only a relay's credential is valid for a server.
//
// The credentials directory holds files with mode 0600:
//
//	authority.pem          the authority's certificate and key; only Generate and Rotate read it
//	relay-NAME.pem         certificate, key, and the authority's certificate
//	subscription-NAME.pem  likewise
//	operator.pem           likewise
//	revocations.json       see Revocations
//
// A machine needs only the files of the processes that it runs. They are read for each connection, so
// replacing one needs no restart.
package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
)

// Role is the kind of process that holds a credential.
type Role string

// The roles.
const (
	RoleRelay        Role = "relay"
	RoleSubscription Role = "subscription"
	RoleOperator     Role = "operator"
)

// Identity is the holder of a credential. The operator has no Name.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string {
	if i.Role == RoleOperator {
		return string(i.Role)
	}
	return fmt.Sprintf("%s %q", i.Role, i.Name)
}

// GetFileName returns the name of the identity's file in the credentials directory.
func (i Identity) GetFileName() string {
	if i.Role == RoleOperator {
		return string(i.Role) + ".pem"
	}
	return string(i.Role) + "-" + url.PathEscape(i.Name) + ".pem"
}

// GetPeerIdentity returns the identity in the verified certificate of a connection's other end.
func GetPeerIdentity(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the connection has no verified certificate")
	}
	return parseIdentity(state.VerifiedChains[0][0])
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		switch role := Role(units[0]); role {
		case RoleRelay, RoleSubscription, RoleOperator:
			return Identity{Role: role, Name: certificate.Subject.CommonName}, nil
		}
	}
	return Identity{}, fmt.Errorf("certificate subject %q has no pgfanout role", certificate.Subject)
}
