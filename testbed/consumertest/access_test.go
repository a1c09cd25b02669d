package consumertest

import (
	"context"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"pgfanout/internal/relay/pgoutput/wire"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestConsumerIsConfined(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{})
	other, err := f.AddConsumer(f.ctx, "other", "secrets")
	requireNoError(t, err)
	f.Publisher.MustExec(t, "REVOKE pg_read_all_data FROM reports; GRANT SELECT ON item TO reports")
	f.startRelays()
	for _, test := range []struct{ keywords, code, text string }{
		{"password=wrong", "28P01", "password authentication failed"},
		{"user=postgres", "28P01", "password authentication failed"},
		{"dbname=postgres", "3D000", `expected "publisher"`},
		{"replication=true", "0A000", "only logical replication"},
		{"options=-crole=postgres", "42501", "permission denied"},
	} {
		_, err := pgconn.Connect(f.ctx, f.consumer.GetDSN()+" "+test.keywords)
		requireErrorCode(t, err, test.code, test.text)
	}
	f.createSlot("items")
	client := f.connectClient()
	const start = "START_REPLICATION SLOT items LOGICAL 0/0 (proto_version '4', publication_names "
	for _, test := range []struct{ command, code, text string }{
		{start + "'items,secrets')", "42501", `permission denied for publication "secrets"`},
		{start + "'items', messages 'true')", "42501", "has no message_prefixes"},
		{start + "'items', retain_dead_tuples 'true')", "0A000", "is not supported"},
		{"SELECT * FROM secret", "42501", "permission denied"},
		{"SELECT * FROM pgfanout.slots", "42501", "permission denied"},
		{"SELECT pg_catalog.pg_create_logical_replication_slot('real', 'pgoutput')", "42501", ""},
		{"CREATE_REPLICATION_SLOT other LOGICAL wal2json", "0A000", "serves only pgoutput"},
		{"CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')", "55000", "inside a transaction"},
		{"BASE_BACKUP", "0A000", "only logical replication"},
		{"CREATE TEMPORARY TABLE input (id int); COPY input FROM STDIN", "57014", "COPY FROM STDIN"},
	} {
		f.requireRefusal(client, test.command, test.code, test.text)
	}
	// A snapshot that the transaction cannot use leaves no slot.
	f.runCommand(client, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	f.requireRefusal(client, "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')", "25001", "before any query")
	f.runCommand(client, "ROLLBACK")
	f.waitForSlotNames("reports/items")

	otherClient, err := oracle.ConnectClient(f.ctx, other.GetDSN())
	requireNoError(t, err)
	defer otherClient.Close()
	f.requireRefusal(otherClient, "DROP_REPLICATION_SLOT items", "42704", "does not exist")
	f.requireRefusal(otherClient, `DROP_REPLICATION_SLOT "reports/items"`, "42602", "is invalid")

	ordinary, err := pgx.Connect(f.ctx, f.consumer.GetDSN())
	requireNoError(t, err)
	defer ordinary.Close(f.ctx)
	if role := pgserver.MustQueryValue[string](t, ordinary, "SELECT session_user::text"); role != "reports" {
		t.Fatalf("session_user: expected reports, actual %s", role)
	}
	canceled := make(chan error)
	go func() { _, err := ordinary.Exec(f.ctx, "SELECT pg_sleep(600)"); canceled <- err }()
	f.waitForValue(f.Publisher, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "1")
	requireNoError(t, ordinary.PgConn().CancelRequest(f.ctx))
	requireErrorCode(t, <-canceled, "57014", "canceling statement")

	// A change of the consumer ends its connections. Its dsn must lead to the database that the relay follows.
	requireNoError(t, client.StartStream(f.ctx, "items", 0, textOptions...))
	f.consumer.Keys["publications"], other.Keys["dsn"] = []string{"secrets"}, f.Publisher.GetDSN()+" dbname=postgres"
	requireNoError(t, f.WriteConfig())
	_, err = f.readError(client)
	requireErrorCode(t, err, "57P01", "has changed")
	_, err = oracle.ConnectClient(f.ctx, other.GetDSN()+" dbname=postgres")
	requireErrorCode(t, err, "57P03", "is not the database that the relay follows")
}

func TestTLS(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{Keys: topology.Keys{"credentials_directory": "credentials"}})
	f.MustRunCommand(t, "credentials")
	f.startRelays()
	authority, err := os.ReadFile(filepath.Join(f.Directory, "credentials", "authority.pem"))
	requireNoError(t, err)
	certificate, _ := pem.Decode(authority[strings.Index(string(authority), "-----BEGIN CERTIFICATE"):])
	certificatePath := filepath.Join(f.Publisher.Server.Directory, "authority.crt")
	requireNoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(certificate), 0o644))
	keywordLists := []string{"sslmode=verify-ca channel_binding=require sslrootcert=" + certificatePath, "sslmode=require channel_binding=disable", "sslmode=disable"}
	if f.Publisher.Server.Version >= 18 {
		keywordLists = append(keywordLists, "sslmode=require sslnegotiation=direct max_protocol_version=3.2")
	}
	for _, keywords := range keywordLists {
		output, err := f.Publisher.Server.RunProgram(f.ctx, "psql", "-XAtc", "IDENTIFY_SYSTEM", f.getProgramDSN()+" replication=database "+keywords)
		if err != nil || !strings.HasSuffix(strings.TrimSpace(output), "|publisher") {
			t.Errorf("%s: %q, %v", keywords, output, err)
		}
	}
}

func TestUnauthenticatedInputIsLimited(t *testing.T) {
	t.Parallel()
	f := startFixture(t, topology.Options{})
	f.createSlot("items")
	client := f.startStream("items", 0, textOptions)
	sendBytes := func(input []byte) net.Conn {
		conn, err := net.Dial("tcp", f.Relays[0].GetPgoutputAddress())
		requireNoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write(input) // the relay may have closed the connection
		return conn
	}
	readResponse := func(conn net.Conn) string {
		requireNoError(t, conn.SetDeadline(time.Now().Add(topology.DefaultTimeout)))
		response, err := io.ReadAll(conn)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the relay keeps an unauthenticated connection")
		}
		_ = conn.Close()
		return string(response)
	}
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "reports"}}).Encode(nil)
	sslRequest, _ := (&pgproto3.SSLRequest{}).Encode(nil)
	gssRequest, _ := (&pgproto3.GSSEncRequest{}).Encode(nil)
	query, _ := (&pgproto3.Query{String: "SELECT 1"}).Encode(nil)
	for input, expected := range map[string]string{
		"\x7f\xff\xff\xff": "invalid length of startup packet",
		string(startup) + string(binary.BigEndian.AppendUint32([]byte("p"), 1<<30)): fmt.Sprint("expected at most ", wire.MaxLoginMessageSize),
		string(startup) + string(query):                                             "expected a SASL response",
		string(sslRequest) + string(startup):                                        "unencrypted data",
		strings.Repeat(string(gssRequest), 3):                                       "expected a startup message",
	} {
		if response := readResponse(sendBytes([]byte(input))); !strings.Contains(response, expected) {
			t.Errorf("input %q: expected %q, actual %q", input, expected, response)
		}
	}

	// Silent connections exclude further logins from their host until their timeout, and disturb no stream.
	var silent []net.Conn
	f.waitUntil(func(ctx context.Context) error {
		for range 64 {
			silent = append(silent, sendBytes(startup))
		}
		if refused, err := oracle.ConnectClient(ctx, f.consumer.GetDSN()); err == nil {
			refused.Close()
			return errors.New("the relay accepts a login beside 64 silent connections")
		}
		return nil
	})
	f.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	f.requireMessages(f.readAll(client), "B I1 C")
	for _, conn := range silent {
		readResponse(conn)
	}
	_, err := f.connectClient().RunCommand(f.ctx, "SELECT '"+strings.Repeat("x", wire.MaxMessageSize)+"'")
	requireErrorCode(t, err, "08P01", "expected at most")
}

func TestCheckReportsWiderPrivileges(t *testing.T) {
	t.Parallel()
	f := createFixture(t, topology.Options{
		Schema: "CREATE TABLE item (id int PRIMARY KEY, note text, cost int); CREATE TABLE secret (id int); CREATE TABLE tag (id int PRIMARY KEY); " +
			"CREATE TABLE part (id int) PARTITION BY LIST (id); CREATE TABLE part_1 PARTITION OF part DEFAULT",
		PublisherSQL: "CREATE PUBLICATION items FOR TABLE item (id, note) WHERE (id > 0), tag, part WITH (publish_via_partition_root = true)",
	}, "items")
	requireFindings := func(expected ...string) {
		t.Helper()
		result, err := f.RunCommand(f.ctx, "check")
		requireNoError(t, err)
		var actual []string
		for line := range strings.Lines(result.Stdout) {
			if _, message, isFound := strings.Cut(line, "consumer reports: "); isFound {
				actual = append(actual, message)
			}
		}
		for index, text := range expected {
			if len(actual) != len(expected) || !strings.Contains(actual[index], text) {
				t.Fatalf("expected %q, actual:\n%s", expected, result.Stdout)
			}
		}
	}
	requireFindings("read public.secret, outside", "unpublished columns of public.item", "outside the row filter of public.item", "may stream 3 tables")
	f.Publisher.MustExec(t, "REVOKE pg_read_all_data FROM reports; GRANT SELECT (id, note) ON item TO reports; GRANT SELECT ON part, part_1 TO reports; "+
		"ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY slice ON item FOR SELECT TO reports USING (id > 0)")
	requireFindings("cannot copy the initial rows of public.tag", "may stream 3 tables")
	f.Publisher.MustExec(t, "GRANT SELECT ON tag TO reports")
	requireFindings("may stream 3 tables")
	// A root shows only the rows of its partitions, but ignores their policies and privileges.
	f.Publisher.MustExec(t, "ALTER PUBLICATION items SET (publish_via_partition_root = false)")
	requireFindings("may stream 3 tables")
	for _, partition := range []string{"part_1 WHERE (id > 0)", "tag"} {
		f.Publisher.MustExec(t, "REVOKE SELECT ON part_1 FROM reports; ALTER PUBLICATION items SET TABLE item (id, note) WHERE (id > 0), tag, "+partition)
		if result, err := f.RunCommand(f.ctx, "check"); err != nil || !strings.Contains(result.Stdout, "read public.part, outside") {
			t.Fatalf("with %s: expected a finding for public.part, actual %s, %v", partition, result.Stdout, err)
		}
	}
	f.Publisher.MustExec(t, "GRANT SELECT ON part_1 TO reports; ALTER PUBLICATION items ADD TABLE part")
	f.Publisher.MustExec(t, "CREATE ROLE owner; GRANT SELECT ON secret TO owner; ALTER PUBLICATION items OWNER TO owner; ALTER ROLE reports NOINHERIT; GRANT owner TO reports")
	requireFindings(`can widen publication "items"`, "read public.secret, outside", "may stream 3 tables")
	f.consumer.Keys["dsn"] = f.Publisher.GetDSN()
	requireNoError(t, f.WriteConfig())
	requireFindings(`privileges of role "postgres"`, "may stream 3 tables")
	f.consumer.Keys["dsn"], f.consumer.Keys["publications"] = f.Publisher.GetDSN()+" dbname=postgres", []string{"absent"}
	requireNoError(t, f.WriteConfig())
	requireFindings(`publication "absent" does not exist`, "does not lead to the publisher's database")
}
