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
	"strings"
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
// revokes all earlier credentials of their identities, and returns the paths of the new ones.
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
	revocations, err := ReadRevocations(directory)
	if err != nil {
		return nil, err
	}
	for _, identity := range missing {
		name := identity.GetFileName()
		// The revocation is written first, because a second run skips an identity that has a file.
		revocations.OldestValid[name] = getNextIssueNumber(revocations.OldestValid[name])
		if err := revocations.writeFile(directory); err != nil {
			return createdPaths, err
		}
		path := filepath.Join(directory, name)
		if err := writeKeyPair(path, newTemplate(identity, revocations.OldestValid[name]), &authority); err != nil {
			return createdPaths, fmt.Errorf("create the credential of %s: %w", identity, err)
		}
		createdPaths = append(createdPaths, path)
	}
	return createdPaths, nil
}

// Rotate replaces the credential with the given file name, and returns its path. The previous
// credential stays valid until RevokePrevious.
func Rotate(cfg *config.Config, fileName string) (path string, err error) {
	identity, err := findIdentity(cfg, fileName)
	if err != nil {
		return "", err
	}
	previous, _, err := loadCredential(cfg, identity)
	if err != nil {
		return "", err
	}
	authority, err := readKeyPair(filepath.Join(cfg.CredentialsDirectory, authorityFileName))
	if err != nil {
		return "", fmt.Errorf("%w; run this command where the credentials were created", err)
	}
	path = filepath.Join(cfg.CredentialsDirectory, identity.GetFileName())
	return path, writeKeyPair(path, newTemplate(identity, getNextIssueNumber(getIssueNumber(previous.Leaf))), &authority)
}

// getNextIssueNumber uses the clock, because the number of a deleted file is unknown.
func getNextIssueNumber(previous issueNumber) issueNumber {
	return max(previous+1, issueNumber(time.Now().UnixMicro()))
}

func findIdentity(cfg *config.Config, fileName string) (Identity, error) {
	var names []string
	for _, identity := range listIdentities(cfg) {
		if identity.GetFileName() == strings.TrimSuffix(filepath.Base(fileName), ".pem")+".pem" {
			return identity, nil
		}
		names = append(names, identity.GetFileName())
	}
	return Identity{}, fmt.Errorf("%s has no credential named %q; its credentials are: %s", cfg.Path, fileName, strings.Join(names, ", "))
}

func listIdentities(cfg *config.Config) []Identity {
	identities := []Identity{{Role: RoleOperator}}
	for _, relay := range cfg.Relays {
		identities = append(identities, Identity{Role: RoleRelay, Name: relay.Name})
	}
	for _, subscription := range cfg.Subscriptions {
		identities = append(identities, Identity{Role: RoleSubscription, Name: subscription.Name})
	}
	return identities
}

// findMissingIdentities returns the identities that have no file, and the path of any that has one.
func findMissingIdentities(cfg *config.Config) (missing []Identity, existingPath string, err error) {
	for _, identity := range listIdentities(cfg) {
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

func newTemplate(identity Identity, number issueNumber) *x509.Certificate {
	template := &x509.Certificate{
		Subject:  pkix.Name{OrganizationalUnit: []string{string(identity.Role)}, CommonName: identity.Name, SerialNumber: fmt.Sprint(number)},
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
	template.NotBefore = time.Now().Add(-maxClockSkew)
	template.NotAfter = time.Now().Add(validityPeriod)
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
