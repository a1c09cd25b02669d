package starter

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

func newState(names ...string) *schema.State {
	state := &schema.State{Database: schema.Database{Encoding: "UTF8"}}
	for _, name := range names {
		state.Publications = append(state.Publications, schema.Publication{Name: name})
	}
	return state
}

func TestEverySubscriptionLoadsOnceItIsUncommented(t *testing.T) {
	names := []string{"a b", "a-b", "q\"\\\n\x7f", strings.Repeat("x", 50) + "1", strings.Repeat("x", 50) + "2", "東", "西"}
	text, err := BuildFile(newState(names...), Options{PublisherDSN: "host=a", RelayAddress: "127.0.0.1:7400"})
	if err != nil {
		t.Fatal(err)
	}
	text = regexp.MustCompile(`(?m)^# (\[\[subscription|name =|publications =|dsn =)`).ReplaceAllString(text, "$1")
	path := filepath.Join(t.TempDir(), "pgfanout.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	cfg, err := config.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range names {
		if actual := cfg.Subscriptions[index].Publications[0]; actual != expected {
			t.Errorf("expected publication %q, actual %q", expected, actual)
		}
	}
}

func TestASubscriberNeedsExistingPublications(t *testing.T) {
	for expected, options := range map[string]Options{
		"--publication NAME": {SubscriberDSN: "host=b"},
		"does not exist":     {SubscriberDSN: "host=b", Publications: []string{"c"}},
	} {
		if _, err := BuildFile(newState("a", "b"), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}
