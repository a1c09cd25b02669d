package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const fileWithDefaults = `[[relay]]
name = "relay1"
address = "127.0.0.1:7400"
[[subscription]]
name = "first"
[subscription_defaults]
publications = ["all"]
two_phase = false
max_connections = 2
[[subscription]]
name = "second"
publications = ["own"]
two_phase = true
max_connections = 0
`

func TestSubscriptionDefaultsSetAbsentKeys(t *testing.T) {
	t.Parallel()
	cfg, err := parseConfig("/etc/test.toml", []byte(fileWithDefaults))
	if err != nil {
		t.Fatal(err)
	}
	expected := []Subscription{
		{Name: "first", Publications: []string{"all"}, TwoPhase: new(false), MaxConnections: 2},
		{Name: "second", Publications: []string{"own"}, TwoPhase: new(true)},
	}
	if !reflect.DeepEqual(cfg.Subscriptions, expected) {
		t.Errorf("expected %+v, actual %+v", expected, cfg.Subscriptions)
	}
}

func TestInvalidSubscriptionDefaultsNameTheirLine(t *testing.T) {
	t.Parallel()
	for line, expected := range map[string]string{
		`name = "x"`:                "/etc/test.toml:9: name must differ between subscriptions",
		`max_connections = 99`:      "/etc/test.toml:9: max_connections is 99",
		`max_conections = 1`:        `/etc/test.toml:9: unknown key "max_conections": did you mean "max_connections"?`,
		`[[subscription_defaults]]`: "/etc/test.toml:9: wrong number of brackets: write [subscription_defaults]",
	} {
		_, err := parseConfig("/etc/test.toml", []byte(strings.NewReplacer("max_connections = 2", line, "max_connections = 0", "").Replace(fileWithDefaults)))
		if err == nil || strings.Count(err.Error(), expected) != 1 {
			t.Errorf("expected the error %q once, actual %v", expected, err)
		}
	}
}

func TestPathsExpandOnlyTheHomeDirectory(t *testing.T) {
	t.Setenv("HOME", "/home/operator")
	directory := t.TempDir()
	if err := os.MkdirAll(filepath.Join(directory, "~", "existing"), 0o700); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]string{
		"$HOME": "/home/operator", "~/data": "/home/operator/data", "$HOME/data": "/home/operator/data", "${HOME}/data": "/home/operator/data",
		"~/existing": directory + "/~/existing", "/data/a~b$c": "/data/a~b$c",
		"~postgres/data": "", "$HOMES/data": "", "/var/${USER}": "",
	} {
		cfg, err := parseConfig(directory+"/test.toml", []byte("credentials_directory = '"+path+"'\n"+fileWithDefaults))
		switch {
		case expected == "":
			if err == nil || !strings.Contains(err.Error(), "test.toml:1: path") {
				t.Errorf("path %q: expected a refusal, actual %v", path, err)
			}
		case err != nil:
			t.Errorf("path %q: %v", path, err)
		case cfg.CredentialsDirectory != expected:
			t.Errorf("path %q: expected %q, actual %q", path, expected, cfg.CredentialsDirectory)
		}
	}
}
