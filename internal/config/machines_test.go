package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestMachineIsANameOrAList(t *testing.T) {
	for value, test := range map[string]struct {
		expected      Machines
		expectedError string
	}{
		`""`:         {},
		`"a"`:        {expected: Machines{"a"}},
		`["a", "b"]`: {expected: Machines{"a", "b"}},
		`["a", "a"]`: {expectedError: "empty or repeated"},
		`["a", ""]`:  {expectedError: "empty or repeated"},
		`[1]`:        {expectedError: "a list of strings"},
	} {
		path := filepath.Join(t.TempDir(), "pgfanout.toml")
		text := "[[relay]]\nname = \"r\"\naddress = \"127.0.0.1:7400\"\n[[subscription]]\nname = \"s\"\npublications = [\"p\"]\nmachine = " + value
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		cfg, err := Load(path)
		if test.expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("machine = %s: expected an error with %q, actual %v", value, test.expectedError, err)
			}
		} else if err != nil || !slices.Equal(cfg.Subscriptions[0].Machine, test.expected) {
			t.Errorf("machine = %s: expected %q, actual %+v (%v)", value, test.expected, cfg, err)
		}
	}
}
