package filecache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestLoadParsesEachChangeOnce(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "file")
	var cache Cache[string]
	var parsed []string
	parse := func(_ string, contents []byte) (string, error) {
		parsed = append(parsed, string(contents))
		return string(contents), nil
	}
	for _, expected := range []string{"a", "a", "b", "b", "a"} {
		if err := errors.Join(os.WriteFile(path, []byte(expected), 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
		if actual, err := cache.Load(path, parse); err != nil || actual != expected {
			t.Fatalf("expected %q, actual %q and error %v", expected, actual, err)
		}
	}
	if expected := []string{"a", "b", "a"}; !slices.Equal(parsed, expected) {
		t.Errorf("expected the parses %q, actual %q", expected, parsed)
	}
	if _, err := cache.Load(path+".absent", parse); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("expected fs.ErrNotExist, actual %v", err)
	}
}
