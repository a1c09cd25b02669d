package credential

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/config"
)

const (
	authorityFileName = "authority.pem"
	validityPeriod    = 20 * 365 * 24 * time.Hour
	// maxClockSkew is how far a machine's clock may be behind the one that ran Generate.
	maxClockSkew = 7 * 24 * time.Hour
)

// Generate creates the authority and the credentials that cfg needs and that do not exist yet. It
// changes no existing file, and returns the paths of the files that it created.
func Generate(cfg *config.Config) (createdPaths []string, err error) {
	directory := cfg.CredentialsDirectory
	if directory == "" {
		return nil, errNoDirectory
	}
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, err
	}
	missing, existingPath, err := findMissingIdentities(cfg)
	if err != nil || len(missing) == 0 {
		return nil, err
	}
	authorityPath := filepath.Join(directory, authorityFileName)
	authority, err := readKeyPair(authorityPath)
	if errors.Is(err, fs.ErrNotExist) {
		if existingPath != "" {
			return nil, fmt.Errorf("%s exists but %s does not: run this command where that file is, or empty the directory "+
				"to replace every credential", existingPath, authorityPath)
		}
		createdPaths = append(createdPaths, authorityPath)
		authority, err = createAuthority(authorityPath)
	}
	if err != nil {
		return nil, err
	}
	for _, identity := range missing {
		path := filepath.Join(directory, identity.GetFileName())
		if err := writeKeyPair(path, newTemplate(identity), &authority); err != nil {
			return createdPaths, fmt.Errorf("create the credential of %s: %w", identity, err)
		}
		createdPaths = append(createdPaths, path)
	}
	return createdPaths, nil
}

// findMissingIdentities returns the identities that have no file, and the path of any that has one.
func findMissingIdentities(cfg *config.Config) (missing []Identity, existingPath string, err error) {
	identities := []Identity{{Role: RoleOperator}}
	for _, relay := range cfg.Relays {
		identities = append(identities, Identity{Role: RoleRelay, Name: relay.Name})
	}
	for _, subscription := range cfg.Subscriptions {
		identities = append(identities, Identity{Role: RoleSubscription, Name: subscription.Name})
	}
	for _, identity := range identities {
		path := filepath.Join(cfg.CredentialsDirectory, identity.GetFileName())
		switch _, _, err := readCredential(path, identity); {
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, identity)
		case err != nil:
			return nil, "", fmt.Errorf("%w; remove the file to create it again", err)
		default:
			existingPath = path
		}
	}
	return missing, existingPath, nil
}

func createAuthority(path string) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "pgfanout certificate authority"}, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, MaxPathLenZero: true,
	}
	if err := writeKeyPair(path, template, nil); err != nil {
		return tls.Certificate{}, fmt.Errorf("create the certificate authority: %w", err)
	}
	return readKeyPair(path)
}

func newTemplate(identity Identity) *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{OrganizationalUnit: []string{string(identity.Role)}, CommonName: identity.Name},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleRelay {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{relayServerName}
	}
	return template
}

// writeKeyPair generates a key and stores it with its certificate, which is self-signed if
// authority is nil.
func writeKeyPair(path string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-maxClockSkew), time.Now().Add(validityPeriod)
	template.BasicConstraintsValid = true
	signer := authority
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	data := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	for _, encoded := range append([][]byte{certificate}, signer.Certificate...) {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	return vfs.ReplaceFile(vfs.OS, path, data)
}
