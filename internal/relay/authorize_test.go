package relay_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/vfs"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

// secureRelay is a relay that listens on loopback but requires TLS.
type secureRelay struct {
	config *config.Config
	// address is not a loopback address, so clients use TLS, but it connects to the relay's listener.
	address string
}

func startSecureRelay(t *testing.T) *secureRelay {
	t.Helper()
	top := topology.CreateForTest(t, newItemOptions())
	insertItems(t, top.Publisher, 5)
	cfg, err := config.Load(top.ConfigPath)
	requireNoError(t, err)
	cfg.Path = ""
	cfg.CredentialsDirectory = t.TempDir()
	cfg.Relays[0].Address = strings.Replace(cfg.Relays[0].ListenAddress, "127.0.0.1", "0.0.0.0", 1)
	for _, name := range []string{"own", "other", "removed"} {
		cfg.Subscriptions = append(cfg.Subscriptions, config.Subscription{Name: name, Publications: []string{"items"}})
	}
	_, err = credential.Generate(cfg)
	requireNoError(t, err)
	cfg.Subscriptions = cfg.Subscriptions[:2]
	runInProcess(t, cfg, vfs.OS)
	return &secureRelay{config: cfg, address: cfg.Relays[0].Address}
}

func (r *secureRelay) connect(t *testing.T, role credential.Role, name string) *protocol.Client {
	t.Helper()
	return newClient(t, r.config, r.address, credential.Identity{Role: role, Name: name})
}

func requireCode(t *testing.T, description string, expected protocol.ErrorCode, err error) {
	t.Helper()
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code != expected {
		t.Errorf("%s: expected code %s, actual error %v", description, expected, err)
	}
}

func getError[T any](_ T, err error) error { return err }

// receiveCopy opens a subscription's first stream and reads the start of its copy.
func receiveCopy(t *testing.T, client *protocol.Client, name string) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		stream, err := client.OpenStream(ctx, protocol.StreamRequest{Subscription: name})
		if err != nil {
			return err
		}
		defer stream.Close()
		snapshot, err := client.OpenSnapshot(ctx, protocol.SnapshotRequest{Subscription: name})
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return getError(snapshot.ReceivePlan())
	})
}

func TestCredentialsPermitOnlyTheirOwnRequests(t *testing.T) {
	t.Parallel()
	server := startSecureRelay(t)
	ctx := t.Context()
	own := server.connect(t, credential.RoleSubscription, "own")
	operator := server.connect(t, credential.RoleOperator, "")
	peer := server.connect(t, credential.RoleRelay, "relay1")
	receiveCopy(t, own, "own")
	receiveCopy(t, server.connect(t, credential.RoleSubscription, "other"), "other")
	initial, err := operator.GetStatus(ctx)
	requireNoError(t, err)
	otherGeneration := initial.Slots[0].Generation
	ownGeneration := initial.Slots[1].Generation

	for name, client := range map[string]*protocol.Client{"subscription": own, "relay": peer} {
		for request, err := range map[string]error{
			"stream":    getError(client.OpenStream(ctx, protocol.StreamRequest{Subscription: "other"})),
			"snapshot":  getError(client.OpenSnapshot(ctx, protocol.SnapshotRequest{Subscription: "other"})),
			"range":     getError(client.ReadRange(ctx, protocol.RangeRequest{Subscription: "other"}, nil)),
			"report":    getError(client.SendReport(ctx, protocol.Report{Subscription: "other", Generation: otherGeneration, RestartLSN: 1 << 60, ConfirmedLSN: 1 << 60})),
			"reset":     client.ResetSlot(ctx, newResetRequest("other")),
			"adopt":     getError(client.AdoptSlot(ctx, protocol.AdoptRequest{SlotRequest: protocol.SlotRequest{Subscription: "other"}})),
			"verdicts":  getError(client.GetVerdicts(ctx, protocol.VerdictRequest{SlotRequest: protocol.SlotRequest{Subscription: "other"}})),
			"baseline":  getError(client.DescribeBaseline(ctx, protocol.TargetsRequest{SlotRequest: protocol.SlotRequest{Subscription: "other"}})),
			"renames":   getError(client.ListRenames(ctx, protocol.RenamesRequest{SlotRequest: protocol.SlotRequest{Subscription: "other"}})),
			"roots":     getError(client.DescribeRoots(ctx, protocol.TargetsRequest{SlotRequest: protocol.SlotRequest{Subscription: "other"}})),
			"targets":   getError(client.ListTargets(ctx, protocol.TargetsRequest{SlotRequest: protocol.SlotRequest{Subscription: "other"}})),
			"origins":   getError(client.GetOrigins(ctx, "other")),
			"sequences": getError(client.GetSequences(ctx, "other")),
			"drop":      client.DropSlot(ctx, "other"),
			"standby":   client.CheckStandby(ctx, "other"),
			"wake":      client.WakeAppliers(ctx, []string{"own", "other"}),
			"log":       getError(client.OpenLog(ctx, 0)),
		} {
			requireCode(t, name+" "+request, protocol.CodeForbidden, err)
		}
	}
	requireCode(t, "subscription data", protocol.CodeForbidden, getError(own.OpenBody(ctx, protocol.PathData)))
	requireCode(t, "removed subscription", protocol.CodeBlocked, getError(server.connect(t, credential.RoleSubscription, "removed").GetStatus(ctx)))
	requireCode(t, "large report", protocol.CodeBlocked, getError(own.SendReport(ctx, protocol.Report{Subscription: "own", Error: strings.Repeat("x", 260<<10)})))
	requireCode(t, "position 0", protocol.CodeBlocked, getError(own.OpenStream(ctx, protocol.StreamRequest{Subscription: "own", Generation: ownGeneration})))

	body, err := peer.OpenBody(ctx, protocol.PathData)
	requireNoError(t, err)
	requireNoError(t, errors.Join(getError(io.Copy(io.Discard, body)), body.Close()))
	ownStatus, err := own.GetStatus(ctx)
	requireNoError(t, err)
	if len(ownStatus.Slots) != 1 || ownStatus.Slots[0].Name != "own" {
		t.Errorf("slots in a subscription's status: expected only its own, actual %+v", ownStatus.Slots)
	}
	requireNoError(t, own.ResetSlot(ctx, newResetRequest("own")))
	status, err := operator.GetStatus(ctx)
	requireNoError(t, err)
	other := status.Slots[0]
	reset := status.Slots[1]
	if other.Generation != otherGeneration || other.ConfirmedLSN != 0 || reset.Generation <= ownGeneration {
		t.Errorf("expected the other slot unchanged and the own slot reset, actual %+v", status.Slots)
	}
	requireNoError(t, operator.DropSlot(ctx, "other"))
}

func TestClientsWithoutCredentialAreRefused(t *testing.T) {
	t.Parallel()
	server := startSecureRelay(t)
	operator := server.connect(t, credential.RoleOperator, "")
	waitUntil(t, func(ctx context.Context) error { return getError(operator.GetStatus(ctx)) })

	foreign := *server.config
	foreign.CredentialsDirectory = t.TempDir()
	requireNoError(t, getError(credential.Generate(&foreign)))
	listenAddress := server.config.Relays[0].ListenAddress
	identity := credential.Identity{Role: credential.RoleOperator}
	for name, client := range map[string]*protocol.Client{
		"no TLS": newClient(t, &config.Config{}, listenAddress, identity), "another authority": newClient(t, &foreign, server.address, identity),
	} {
		if _, err := client.GetStatus(t.Context()); err == nil {
			t.Errorf("%s: expected an error, actual none", name)
		}
	}

	// Connections that never authenticate are limited, and do not displace an authenticated one.
	var last net.Conn
	for range 65 {
		conn, err := net.Dial("tcp", listenAddress)
		requireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		last = conn
	}
	if _, err := last.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read from the connection beyond the limit: expected EOF, actual %v", err)
	}
	requireNoError(t, getError(operator.GetStatus(t.Context())))
}

// dialAsOtherUser connects with a socket of UID 65534. Only root can create one; for any other user it
// reports false.
func dialAsOtherUser(t *testing.T, address string) (conn net.Conn, isOtherUser bool) {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_, _, _ = syscall.RawSyscall(syscall.SYS_SETFSUID, 65534, 0, 0) // affects one thread, and reports no error
	conn, err := net.Dial("tcp", address)
	previousUID, _, _ := syscall.RawSyscall(syscall.SYS_SETFSUID, uintptr(os.Geteuid()), 0, 0)
	requireNoError(t, err)
	return conn, int(previousUID) != os.Geteuid()
}

func TestLoopbackRelayServesOnlyItsOwnUser(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	for _, endpoint := range [][2]string{
		{http.MethodGet, protocol.PathStatus}, {http.MethodGet, protocol.PathData}, {http.MethodPost, protocol.PathLog},
		{http.MethodPost, protocol.PathStream}, {http.MethodPost, protocol.PathReport}, {http.MethodPost, protocol.PathDropSlot},
	} {
		conn, isOtherUser := dialAsOtherUser(t, top.Relays[0].Address)
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }, DisableKeepAlives: true}
		request, err := http.NewRequestWithContext(t.Context(), endpoint[0], "http://"+top.Relays[0].Address+endpoint[1], nil)
		requireNoError(t, err)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if (response.StatusCode == http.StatusForbidden) != isOtherUser {
			t.Errorf("%v with isOtherUser %t: actual status %s", endpoint, isOtherUser, response.Status)
		}
	}
}

// copyCredential returns a client of a machine that has only a copy of the identity's current file.
func (r *secureRelay) copyCredential(t *testing.T, identity credential.Identity) *protocol.Client {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(r.config.CredentialsDirectory, identity.GetFileName()))
	requireNoError(t, err)
	cfg := &config.Config{CredentialsDirectory: t.TempDir()}
	requireNoError(t, os.WriteFile(filepath.Join(cfg.CredentialsDirectory, identity.GetFileName()), data, 0o600))
	return newClient(t, cfg, r.address, identity)
}

func TestRevocationEndsOnlyTheStreamsOfEarlierCredentials(t *testing.T) {
	t.Parallel()
	server := startSecureRelay(t)
	identity := credential.Identity{Role: credential.RoleOperator}
	previous := server.copyCredential(t, identity)
	current := server.connect(t, identity.Role, "")
	path, err := credential.Rotate(server.config, "operator.pem")
	requireNoError(t, err)
	receiveCopy(t, previous, "own")
	stream, err := previous.OpenLog(t.Context(), 0)
	requireNoError(t, err)
	defer stream.Close()

	requireNoError(t, credential.RevokePrevious(server.config))
	for err == nil {
		_, err = stream.Receive()
	}
	requireCode(t, "revoked", protocol.CodeForbidden, getError(previous.OpenLog(t.Context(), 0)))
	receiveCopy(t, current, "own")

	previous = server.copyCredential(t, identity)
	requireNoError(t, os.Remove(path))
	requireNoError(t, getError(credential.Generate(server.config)))
	requireCode(t, "reissued", protocol.CodeForbidden, getError(previous.GetStatus(t.Context())))
	receiveCopy(t, current, "own")
}

func TestStreamOmitsTheGIDsOutsideItsSlice(t *testing.T) {
	t.Parallel()
	top := topology.StartForTest(t, newItemOptions("copy"))
	stopApplier(t, top, top.Subscribers[0])
	current := waitForStatus(t, top.Relays[0], "a status", func(*protocol.Status) bool { return true }).Relay
	for id, verdict := range []string{"COMMIT", "ROLLBACK"} {
		top.Publisher.MustExec(t, fmt.Sprintf("BEGIN; INSERT INTO extra VALUES (%d); PREPARE TRANSACTION 'outside'", id))
		top.Publisher.MustExec(t, verdict+" PREPARED 'outside'")
	}
	top.Publisher.MustExec(t, "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'inside'")
	stream, err := newClient(t, &config.Config{}, top.Relays[0].Address, credential.Identity{}).OpenStream(t.Context(), protocol.StreamRequest{
		Subscription: "copy", Generation: readGeneration(t, top, "copy"), Position: pg.Position{SystemID: current.SystemID, Timeline: current.Timeline, LSN: current.EndLSN},
	})
	requireNoError(t, err)
	defer stream.Close()
	for messages := []byte{}; !strings.Contains(string(messages), "inside"); {
		messages, err = stream.Receive()
		if err != nil || strings.Contains(string(messages), "outside") {
			t.Fatalf("actual messages %q, error %v", messages, err)
		}
	}
}
