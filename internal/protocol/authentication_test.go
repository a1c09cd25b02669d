package protocol

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
)

func TestClientClosesItsConnectionToARevokedRelay(t *testing.T) {
	cfg := &config.Config{CredentialsDirectory: t.TempDir(), Relays: []config.Relay{{Name: "tested"}}}
	if _, err := credential.Generate(cfg); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	var err error
	if server.TLS, err = credential.LoadServerTLS(cfg, "tested"); err != nil {
		t.Fatal(err)
	}
	server.StartTLS()
	defer server.Close()
	cfg.Relays[0].Address = strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "0.0.0.0", 1)
	client, err := NewClient(cfg, &cfg.Relays[0], credential.Identity{Role: credential.RoleOperator})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	body, err := client.OpenBody(ctx, PathData)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if _, err = credential.Rotate(cfg, "relay-tested.pem"); err == nil {
		err = credential.RevokePrevious(cfg)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(body); ctx.Err() != nil {
		t.Errorf("expected a closed connection, actual %v", err)
	}
}

// Only root can create a socket of another user. For any other user, the listener is its own.
func TestClientTrustsOnlyTheOwnerOfTheDataDirectory(t *testing.T) {
	const otherUID = 65534
	runtime.LockOSThread()
	_, _, _ = syscall.RawSyscall(syscall.SYS_SETFSUID, otherUID, 0, 0) // affects one thread, and reports no error
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	serverUID, _, _ := syscall.RawSyscall(syscall.SYS_SETFSUID, uintptr(os.Geteuid()), 0, 0)
	runtime.UnlockOSThread()
	server.Start()
	defer server.Close()
	relay := &config.Relay{Name: "tested", Address: server.Listener.Addr().String(), DataDirectory: t.TempDir()}
	client, err := NewClient(&config.Config{}, relay, credential.Identity{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for _, ownerUID := range []int{os.Geteuid(), int(serverUID)} {
		if err := os.Chown(relay.DataDirectory, ownerUID, -1); err != nil {
			t.Fatal(err)
		}
		if _, err := client.GetStatus(t.Context()); (err == nil) != (ownerUID == int(serverUID)) {
			t.Errorf("server of UID %d, data_directory of UID %d: error %v", serverUID, ownerUID, err)
		}
	}
}
