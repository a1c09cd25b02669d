// Package verifier creates and parses SCRAM-SHA-256 password verifiers in the format of pg_authid.rolpassword:
//
//	SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY
package verifier

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/xdg-go/scram"
)

// The parameters of a new verifier equal PostgreSQL's defaults.
const (
	IterationCount = 4096
	SaltSize       = 16
)

var (
	verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$([1-9][0-9]{0,8}):([^$:]+)\$([^$:]+):([^$:]+)$`)
	errMalformed    = errors.New("expected SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY")
)

// Create returns the verifier of password with a random salt.
func Create(password string) (string, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil { // libpq, too, uses a password unchanged if SASLprep rejects it
		client, err = scram.SHA256.NewClientUnprepped("", password, "")
	}
	if err != nil {
		return "", err
	}
	salt := make([]byte, SaltSize)
	_, _ = rand.Read(salt) // it never fails
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: IterationCount})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", IterationCount, encode(salt), encode(stored.StoredKey), encode(stored.ServerKey)), err
}

// Parse decodes a verifier. Its error does not quote text, which may be a password.
func Parse(text string) (scram.StoredCredentials, error) {
	fields := verifierPattern.FindStringSubmatch(text)
	if fields == nil {
		return scram.StoredCredentials{}, errMalformed
	}
	iterationCount, countErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedKeyErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverKeyErr := base64.StdEncoding.DecodeString(fields[4])
	if errors.Join(countErr, saltErr, storedKeyErr, serverKeyErr) != nil || len(storedKey) != sha256.Size || len(serverKey) != sha256.Size {
		return scram.StoredCredentials{}, errMalformed
	}
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(salt), Iters: iterationCount}, StoredKey: storedKey, ServerKey: serverKey}, nil
}
