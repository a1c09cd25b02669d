package consumertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/topology"
)

func findClientsDirectory(t *testing.T) string {
	clientsDirectory, err := filepath.Abs("../../bin/clients")
	requireNoError(t, err)
	if _, err := os.Stat(filepath.Join(clientsDirectory, "checksum")); err != nil {
		t.Fatalf("%v; run scripts/install-clients", err)
	}
	return clientsDirectory
}

// This is no test of Debezium itself.
func TestStatementsOfChangeDataCapture(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	f.consumer.Keys["message_prefixes"] = []string{"outbox"}
	f.startRelays()
	clientsDirectory := findClientsDirectory(t)
	output, err := exec.CommandContext(f.ctx, filepath.Join(clientsDirectory, "bin/java"), "-cp", filepath.Join(clientsDirectory, "usr/share/java/postgresql.jar"), "testdata/Capture.java",
		fmt.Sprintf("jdbc:postgresql://%s/publisher?user=reports&password=%s", f.Relays[0].GetPgoutputAddress(), topology.ConsumerPassword),
		fmt.Sprintf("jdbc:postgresql://%s:%d/publisher?user=postgres", f.Publisher.Server.Host, f.Publisher.Server.Port)).CombinedOutput()
	if expected := "snapshot rows 0\nBRIMC\nadvanced true\nBRIMC\n"; err != nil || string(output) != expected {
		t.Fatalf("expected %q, actual %s, %v", expected, output, err)
	}
	f.waitForSlotNames("")
}

// Each client authenticates with SCRAM, over TLS where that is its default, and receives and confirms the same two transactions.
func TestClientLibraries(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{Keys: topology.Keys{"credentials_directory": "credentials"}})
	f.MustRunCommand(t, "credentials")
	f.startRelays()
	clientsDirectory := findClientsDirectory(t)
	address := f.Relays[0].GetPgoutputAddress()
	commandLines := map[string][]string{
		"psycopg2": {"python", "testdata/client.py", f.consumer.GetDSN()},
		"pgjdbc": {"java", "-cp", filepath.Join(clientsDirectory, "usr/share/java/postgresql.jar"), "testdata/Client.java",
			fmt.Sprintf("jdbc:postgresql://%s/publisher?user=reports&password=%s", address, topology.ConsumerPassword)},
		"node": {"node", "testdata/client.js", fmt.Sprintf("postgres://reports:%s@%s/publisher", topology.ConsumerPassword, address)},
	}
	runRecvlogical := func(slot string, arguments ...string) string {
		output, err := f.Publisher.Server.RunProgram(f.ctx, "pg_recvlogical", append(arguments, "--dbname", f.getProgramDSN()+" sslmode=require", "--slot", slot, "--no-loop")...)
		requireNoError(t, err)
		return output
	}
	runRecvlogical("node", "--create-slot", "--plugin", "pgoutput")
	runRecvlogical("recvlogical", "--create-slot", "--plugin", "pgoutput")
	runRecvlogical("recvlogical", "--create-slot", "--plugin", "pgoutput", "--if-not-exists")
	ctx, cancel := context.WithCancel(f.ctx)
	t.Cleanup(cancel)
	clients, ctx := errgroup.WithContext(ctx)
	for name, arguments := range commandLines {
		clients.Go(func() error {
			command := exec.CommandContext(ctx, filepath.Join(clientsDirectory, "bin", arguments[0]), arguments[1:]...)
			command.Env = append(os.Environ(), "NODE_PATH="+filepath.Join(clientsDirectory, "node_modules"))
			const expected = "BRIICBUDC"
			if output, err := command.CombinedOutput(); err != nil || strings.TrimSpace(string(output)) != expected {
				return fmt.Errorf("%s: expected %s, actual %s: %w", name, expected, output, err)
			}
			return nil
		})
	}
	defer func() {
		if t.Failed() {
			cancel()
		}
		requireNoError(t, clients.Wait())
	}()
	f.ctx = ctx // a failed client ends the waits
	for name := range commandLines {
		f.waitForSlot(name, protocol.StateStreaming, 0)
	}
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1, 'first'), (2, 'second')")
	betweenLSN := f.markPosition()
	f.Publisher.MustExec(t, "UPDATE item SET note = 'changed' WHERE id = 1; DELETE FROM item WHERE id = 2")
	output := runRecvlogical("recvlogical", "--start", "--endpos", f.markPosition().String(), "--file", "-", "-o", "proto_version=1", "-o", "publication_names=items")
	if !strings.Contains(output, "second") || !strings.Contains(output, "changed") {
		t.Fatalf("pg_recvlogical lacks a row: %q", output)
	}
	for _, name := range []string{"psycopg2", "pgjdbc", "node", "recvlogical"} {
		f.waitForSlot(name, protocol.StateDisconnected, betweenLSN)
		runRecvlogical(name, "--drop-slot")
	}
	f.waitForSlotNames("")
}
