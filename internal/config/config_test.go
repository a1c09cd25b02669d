package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const samplePath = "testdata/pgfanout.toml"

func readSample(t testing.TB) string {
	t.Helper()
	data, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	config, err := Load(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	relay, err := config.GetRelay("relay1")
	if err != nil {
		t.Fatal(err)
	}
	expected := Relay{
		Name: "relay1", Address: "127.0.0.1:7400", ListenAddress: "127.0.0.1:7400",
		DataDirectory: filepath.Join(filepath.Dir(config.Path), "data/relay1"), SegmentSize: 1 << 20,
	}
	if *relay != expected || !filepath.IsAbs(relay.DataDirectory) {
		t.Errorf("relay: expected %+v, actual %+v", expected, *relay)
	}
	if config.MaxSlotLag != DefaultMaxSlotLag || config.MaxLogSize != 3<<29 {
		t.Errorf("sizes: actual %d and %d", config.MaxSlotLag, config.MaxLogSize)
	}
	if !config.Subscriptions[0].IsTwoPhase() || config.Subscriptions[1].IsTwoPhase() {
		t.Errorf("two_phase: expected true and false")
	}
	if _, err := config.GetSubscription("biling"); err == nil || !strings.Contains(err.Error(), "warehouse_1, billing") {
		t.Errorf("expected the list of names, actual %v", err)
	}
	if err := config.RequireSubscriberDSN(&config.Subscriptions[1]); err == nil || !strings.Contains(err.Error(), "dsn is not set") {
		t.Errorf("expected a missing dsn, actual %v", err)
	}
}

func TestEditorVariantsGiveTheSameConfig(t *testing.T) {
	sample := readSample(t)
	expected, err := parseConfig("/f", []byte(sample))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"byte order mark":  "\ufeff" + sample,
		"CRLF":             strings.ReplaceAll(sample, "\n", "\r\n"),
		"PostgreSQL units": strings.ReplaceAll(sample, "1.5GiB", "1536 MB"),
	} {
		if actual, err := parseConfig("/f", []byte(text)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: expected %+v, actual %+v, error %v", name, expected, actual, err)
		}
	}
}

func TestErrorsNameTheLineAndTheFix(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"publications", "publication", `/f:14: unknown key "publication": did you mean "publications"?`},
		{"address", "Address", `/f:8: unknown key "Address": did you mean "address"?`},
		{"two_phase = false", `max_slot_lag = "1GiB"`, `/f:20: unknown key "max_slot_lag": move it to the top`},
		{"two_phase = false", `address = "x:1"`, `/f:20: unknown key "address": it belongs under [[relay]]`},
		{"[[relay]]", "[relay]", "/f:6: wrong number of brackets: write [[relay]]"},
		{"[[relay]]", "[[relays]]", `/f:6: unknown table "relays"`},
		{"two_phase = false", `name = "x"`, "/f:20: name is already set at line 18"},
		{`"billing"`, `"warehouse_1"`, `/f:18: subscription name "warehouse_1" is already used at line 13`},
		{"false", `"false"`, "/f:20: two_phase: expected true or false"},
		{`["region_1"]`, `"region_1"`, "/f:14: publications: expected a list"},
		{`["region_1"]`, `[]`, "/f:14: subscription \"warehouse_1\" needs the names"},
		{`"1.5GiB"`, `"1,5GiB"`, `/f:1: max_log_size: invalid size "1,5GiB"`},
		{`"1.5GiB"`, `512`, "/f:1: size 512B is below the minimum"},
		{`"1.5GiB"`, `512GiB`, "/f:1: invalid TOML"},
		{`secret dbname=orders"`, `secret`, "/f:4: invalid TOML"},
		{`"relay1"`, `"Relay 1"`, `/f:7: relay name "Relay 1" is invalid`},
		{`= "relay1"`, "=\u00a0\"relay1\"", "/f:7: invalid TOML (U+00A0, probably pasted"},
		{":7400", "", "/f:8: address must be a host and a port"},
		{"127.0.0.1:7400", "0.0.0.0:7400", "/f:8: address \"0.0.0.0:7400\" names no host"},
		{"127.0.0.1:7400", "relay.example:7400", "/f:8: relay \"relay1\" is reachable from other machines"},
		{"two_phase = false", "max_connections = -1", "/f:20: max_connections is -1"},
	} {
		_, err := parseConfig("/f", []byte(strings.Replace(readSample(t), test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: expected %q, actual %v", test.replacement, test.expected, err)
		}
	}
}

func TestCheckDSNNeverQuotesThePassword(t *testing.T) {
	for _, dsn := range []string{"password='secret", "postgres://user:secret%@127.0.0.1/db", "password=a secret", "password=secret port=x"} {
		if err := CheckDSN(dsn); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: expected an error without the password, actual %v", dsn, err)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(readSample(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := parseConfig("/f", data); err == nil && (len(config.Relays) == 0 || config.MaxSlotLag <= 0) {
			t.Errorf("accepted an invalid configuration: %+v", config)
		}
	})
}

func TestSyntaxErrorsOfConvertedFilesNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{"[publisher]\rdsn = ''\r": "LF or CRLF", "```toml\n[publisher]\n```\n": "Markdown code fence"} {
		if _, err := parseConfig("pgfanout.toml", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: expected an error with %q, actual %v", text, expected, err)
		}
	}
}
