package manualtest

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"pgfanout/internal/config"
	"pgfanout/testbed/topology"
)

func TestEveryKeyIsDocumented(t *testing.T) {
	page := readPage(t, "docs/configuration.md")
	for _, table := range []any{config.Config{}, config.Publisher{}, config.Relay{}, config.Subscription{}, config.Consumer{}} {
		for field := range reflect.TypeOf(table).Fields() {
			key := field.Tag.Get("toml")
			if key != "-" && !strings.Contains(page, "\n| `"+key+"` |") && !strings.Contains(page, "["+key+"]") {
				t.Errorf("docs/configuration.md lacks the key %s", key)
			}
		}
	}
}

func TestReadmeListsEveryPage(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "docs/*.md"))
	topology.RequireNoError(t, err)
	readme := readPage(t, "README.md")
	for _, path := range paths {
		if page := "docs/" + filepath.Base(path); !strings.Contains(readme, "]("+page+") |") {
			t.Errorf("the table of README.md lacks %s", page)
		}
	}
}
