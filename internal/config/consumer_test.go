package config

import (
	"strings"
	"testing"

	"pgfanout/internal/base/verifier"
)

func TestConsumerErrors(t *testing.T) {
	passwordVerifier, err := verifier.Create("password")
	if err != nil {
		t.Fatal(err)
	}
	sample := strings.Replace(readSample(t), "segment_size = 1048576", `pgoutput_address = "127.0.0.1:7432"`, 1) +
		"[[consumer]]\nname = \"reports\"\npublications = [\"sales\"]\ndsn = \"user=reports\"\npassword_verifier = \"" + passwordVerifier + "\"\nmax_slots = 3\n"
	for _, test := range []struct{ original, replacement, expected string }{
		{"", "", ""},
		{passwordVerifier, "secret", "/f:25: password_verifier is invalid"},
		{passwordVerifier, passwordVerifier[:len(passwordVerifier)-4], "/f:25: password_verifier is invalid"},
		{passwordVerifier, "", `consumer "reports": password_verifier is not set`},
		{"user=reports", "", `consumer "reports": dsn is not set`},
		{`"reports"`, `"reports/daily"`, `/f:22: consumer name "reports/daily" is invalid`},
		{`["sales"]`, `[]`, `/f:23: consumer "reports" needs the names of its publications`},
		{"max_slots = 3", `message_prefixes = ["a*b"]`, `/f:26: message_prefixes has "a*b"`},
		{"max_slots = 3", "max_slots = 0", "/f:26: max_slots is 0"},
		{"127.0.0.1:7432", "0.0.0.0:7432", `/f:10: pgoutput_address "0.0.0.0:7432" is reachable from other machines, which requires TLS`},
		{"7432", "7400", "/f:10: pgoutput_address \"127.0.0.1:7400\" is already another address"},
	} {
		config, err := parseConfig("/f", []byte(strings.Replace(sample, test.original, test.replacement, 1)))
		if err == nil {
			err = config.RequireRelayKeys(&config.Relays[0])
		}
		if (err == nil) != (test.expected == "") || err != nil && (!strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%s: expected %q, actual %v", test.replacement, test.expected, err)
		}
	}
}
