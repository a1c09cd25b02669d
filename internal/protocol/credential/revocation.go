package credential

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"

	"pgfanout/internal/base/filecache"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/config"
)

const (
	// RevocationsFileName is the name of the Revocations in the credentials directory.
	RevocationsFileName = "revocations.json"
	revocationsVersion  = 1
)

// issueNumber orders the credentials of one identity. It is the serial number of the certificate's
// subject, and 0 if that is absent.
type issueNumber int64

func getIssueNumber(certificate *x509.Certificate) issueNumber {
	number, _ := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64)
	return issueNumber(number)
}

// Revocations tells which credentials are no longer valid. An outdated copy refuses no valid one.
type Revocations struct {
	Version int `json:"version"`
	// OldestValid is keyed by Identity.GetFileName.
	OldestValid map[string]issueNumber `json:"oldest_valid"`
}

// ReadRevocations reads the file in directory. An absent file revokes nothing.
func ReadRevocations(directory string) (*Revocations, error) {
	return readRevocations(new(filecache.Cache[*Revocations]), directory)
}

var sharedRevocations filecache.Cache[*Revocations]

// ReadSharedRevocations is ReadRevocations that parses the file only after a change. The result must not be modified.
func ReadSharedRevocations(directory string) (*Revocations, error) {
	return readRevocations(&sharedRevocations, directory)
}

func readRevocations(cache *filecache.Cache[*Revocations], directory string) (*Revocations, error) {
	revocations, err := cache.Load(filepath.Join(directory, RevocationsFileName), parseRevocations)
	if errors.Is(err, fs.ErrNotExist) {
		return newRevocations(), nil
	}
	return revocations, err
}

func newRevocations() *Revocations {
	return &Revocations{Version: revocationsVersion, OldestValid: map[string]issueNumber{}}
}

func parseRevocations(path string, data []byte) (*Revocations, error) {
	revocations := newRevocations()
	if err := json.Unmarshal(data, revocations); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if revocations.Version != revocationsVersion || revocations.OldestValid == nil {
		return nil, fmt.Errorf("parse %s: expected version %d with oldest_valid, actual version %d", path, revocationsVersion, revocations.Version)
	}
	return revocations, nil
}

// CheckCertificate returns an error if certificate is revoked.
func (r *Revocations) CheckCertificate(certificate *x509.Certificate) error {
	identity, err := parseIdentity(certificate)
	if err == nil && getIssueNumber(certificate) < r.OldestValid[identity.GetFileName()] {
		return fmt.Errorf("this credential of %s is revoked; copy the current %s to its machine", identity, identity.GetFileName())
	}
	return err
}

func (r *Revocations) writeFile(directory string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS, filepath.Join(directory, RevocationsFileName), append(data, '\n'))
}

// RevokePrevious revokes every credential that is older than the identity's file in the directory.
func RevokePrevious(cfg *config.Config) error {
	revocations, err := ReadRevocations(cfg.CredentialsDirectory)
	if err != nil {
		return err
	}
	for _, identity := range listIdentities(cfg) {
		certificate, _, err := loadCredential(cfg, identity)
		if err != nil {
			return err
		}
		name := identity.GetFileName()
		revocations.OldestValid[name] = max(revocations.OldestValid[name], getIssueNumber(certificate.Leaf))
	}
	return revocations.writeFile(cfg.CredentialsDirectory)
}
