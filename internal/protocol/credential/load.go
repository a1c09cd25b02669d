package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pgfanout/internal/config"
)

// relayServerName is in every relay's certificate, and clients verify it instead of a host name.
const relayServerName = "relay.pgfanout.invalid"

var errNoDirectory = errors.New("credentials_directory is not set: add it to the configuration file and run `pgfanout credentials`")

// LoadServerTLS returns the configuration of a relay's listener, which requires a client credential.
func LoadServerTLS(cfg *config.Config, relayName string) (*tls.Config, error) {
	tlsConfig, err := readServerTLS(cfg, relayName)
	if err != nil {
		return nil, err
	}
	tlsConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return readServerTLS(cfg, relayName) }
	return tlsConfig, nil
}

func readServerTLS(cfg *config.Config, relayName string) (*tls.Config, error) {
	certificate, authorities, err := loadCredential(cfg, Identity{Role: RoleRelay, Name: relayName})
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: authorities,
	}, nil
}

// LoadClientTLS returns the configuration with which identity connects to any relay of the topology.
func LoadClientTLS(cfg *config.Config, identity Identity) (*tls.Config, error) {
	certificate, authorities, err := loadCredential(cfg, identity)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		RootCAs: authorities, ServerName: relayServerName,
		VerifyConnection: func(state tls.ConnectionState) error {
			revocations, err := ReadSharedRevocations(cfg.CredentialsDirectory)
			if err != nil {
				return err
			}
			return revocations.CheckCertificate(state.PeerCertificates[0])
		},
	}, nil
}

// loadCredential returns the certificate of identity and a pool that holds its authority.
func loadCredential(cfg *config.Config, identity Identity) (tls.Certificate, *x509.CertPool, error) {
	if cfg.CredentialsDirectory == "" {
		return tls.Certificate{}, nil, errNoDirectory
	}
	path := filepath.Join(cfg.CredentialsDirectory, identity.GetFileName())
	certificate, authority, err := readCredential(path, identity)
	if err != nil {
		return tls.Certificate{}, nil, fmt.Errorf(
			"load the credential of %s: %w; create it with `pgfanout credentials` and copy it to %s", identity, err, path)
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(authority)
	return certificate, authorities, nil
}

func readCredential(path string, expected Identity) (certificate tls.Certificate, authority *x509.Certificate, err error) {
	if certificate, err = readKeyPair(path); err != nil {
		return certificate, nil, err
	}
	if count := len(certificate.Certificate); count != 2 {
		return certificate, nil, fmt.Errorf("%s holds %d certificates, expected 2", path, count)
	}
	actual, err := parseIdentity(certificate.Leaf)
	if err != nil {
		return certificate, nil, err
	}
	if actual.GetFileName() != expected.GetFileName() {
		return certificate, nil, fmt.Errorf("%s holds the credential of %s", path, actual)
	}
	authority, err = x509.ParseCertificate(certificate.Certificate[1])
	certificate.Certificate = certificate.Certificate[:1]
	return certificate, authority, err
}

func readKeyPair(path string) (tls.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return certificate, fmt.Errorf("parse %s: %w", path, err)
	}
	return certificate, nil
}
