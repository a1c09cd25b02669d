package credential

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/config"
)

var billing = Identity{Role: RoleSubscription, Name: "billing"}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("expected an error with %q, actual %v", expected, err)
	}
}

func generateTopology(t *testing.T) *config.Config {
	cfg := &config.Config{
		CredentialsDirectory: filepath.Join(t.TempDir(), "credentials"),
		Relays:               []config.Relay{{Name: "relay1"}}, Subscriptions: []config.Subscription{{Name: "billing"}},
	}
	_, err := Generate(cfg)
	requireNoError(t, err)
	return cfg
}

// runHandshake returns the client's identity as the server sees it.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	requireNoError(t, err)
	defer serverSocket.Close()
	clientErr := make(chan error)
	go func() { clientErr <- tls.Client(clientSocket, clientConfig).HandshakeContext(t.Context()) }()
	server := tls.Server(serverSocket, serverConfig)
	if err := errors.Join(server.HandshakeContext(t.Context()), <-clientErr); err != nil {
		return Identity{}, err
	}
	state := server.ConnectionState()
	return GetPeerIdentity(&state)
}

func loadClient(t *testing.T, cfg *config.Config, identity Identity) *tls.Config {
	clientConfig, err := LoadClientTLS(cfg, identity)
	requireNoError(t, err)
	return clientConfig
}

func TestHandshakeAdmitsOnlyTheTopology(t *testing.T) {
	cfg := generateTopology(t)
	serverConfig, err := LoadServerTLS(cfg, "relay1")
	requireNoError(t, err)
	for _, expected := range []Identity{billing, {Role: RoleRelay, Name: "relay1"}, {Role: RoleOperator}} {
		if actual, err := runHandshake(t, serverConfig, loadClient(t, cfg, expected)); err != nil || actual != expected {
			t.Errorf("expected %s, actual %s, error %v", expected, actual, err)
		}
	}

	clientConfig := loadClient(t, cfg, billing)
	foreignConfig := loadClient(t, generateTopology(t), billing)
	_, err = runHandshake(t, serverConfig, foreignConfig)
	requireErrorText(t, err, "unknown authority")
	foreignConfig.RootCAs = clientConfig.RootCAs
	foreignConfig.VerifyConnection = nil
	_, err = runHandshake(t, serverConfig, foreignConfig)
	requireErrorText(t, err, "unknown authority")
	foreignConfig.Certificates = nil
	_, err = runHandshake(t, serverConfig, foreignConfig)
	requireErrorText(t, err, "didn't provide a certificate")

	serverConfig.GetConfigForClient = nil
	serverConfig.Certificates = clientConfig.Certificates
	_, err = runHandshake(t, serverConfig, clientConfig)
	requireErrorText(t, err, relayServerName)
	_, err = GetPeerIdentity(nil)
	requireErrorText(t, err, "no verified certificate")
}

func TestGenerateAddsOnlyMissingFiles(t *testing.T) {
	cfg := generateTopology(t)
	serverConfig, err := LoadServerTLS(cfg, "relay1")
	requireNoError(t, err)
	added := Identity{Role: RoleSubscription, Name: "east/west"}
	cfg.Subscriptions = append(cfg.Subscriptions, config.Subscription{Name: added.Name})
	for _, expected := range [][]string{{filepath.Join(cfg.CredentialsDirectory, "subscription-east%2Fwest.pem")}, nil} {
		if actual, err := Generate(cfg); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("expected created paths %v, actual %v, error %v", expected, actual, err)
		}
	}
	if actual, err := runHandshake(t, serverConfig, loadClient(t, cfg, added)); err != nil || actual != added {
		t.Fatalf("expected %s, actual %s, error %v", added, actual, err)
	}
	files, err := os.ReadDir(cfg.CredentialsDirectory)
	requireNoError(t, err)
	for _, file := range files {
		if info, err := file.Info(); err != nil || info.Mode() != 0o600 || len(files) != 6 {
			t.Errorf("expected 6 files with mode 0600, actual %v in %v", info, files)
		}
	}
}

func TestErrorsNameTheRemedy(t *testing.T) {
	_, err := LoadClientTLS(&config.Config{}, billing)
	requireErrorText(t, err, "credentials_directory is not set")

	cfg := generateTopology(t)
	getPath := func(name string) string { return filepath.Join(cfg.CredentialsDirectory, name) }
	requireNoError(t, os.Remove(getPath(authorityFileName)))
	requireNoError(t, os.Rename(getPath(billing.GetFileName()), getPath("relay-relay2.pem")))
	_, err = LoadClientTLS(cfg, billing)
	requireErrorText(t, err, "pgfanout credentials")
	_, err = LoadServerTLS(cfg, "relay2")
	requireErrorText(t, err, `holds the credential of subscription "billing"`)
	_, err = Generate(cfg)
	requireErrorText(t, err, "authority.pem does not")

	requireNoError(t, os.WriteFile(getPath("operator.pem"), []byte("truncated"), 0o600))
	_, err = Generate(cfg)
	requireErrorText(t, err, "remove the file")
}

func TestClientRefusesARevokedRelay(t *testing.T) {
	cfg := generateTopology(t)
	previousConfig, err := readServerTLS(cfg, "relay1")
	requireNoError(t, err)
	reloadingConfig, err := LoadServerTLS(cfg, "relay1")
	requireNoError(t, err)
	_, err = Rotate(cfg, "relay-relay1")
	requireNoError(t, err)
	_, err = runHandshake(t, previousConfig, loadClient(t, cfg, billing))
	requireNoError(t, err)

	requireNoError(t, RevokePrevious(cfg))
	_, err = runHandshake(t, previousConfig, loadClient(t, cfg, billing))
	requireErrorText(t, err, "is revoked")
	_, err = runHandshake(t, reloadingConfig, loadClient(t, cfg, billing))
	requireNoError(t, err)
	_, err = Rotate(cfg, "billing")
	requireErrorText(t, err, "subscription-billing.pem")
}
