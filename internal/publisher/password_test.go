package publisher

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEachConnectionReadsThePasswordFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwords")
	t.Setenv("PGPASSFILE", path)
	t.Setenv("PGPASSWORD", "")
	hosts, err := ParseHosts("host=db1,db2 user=relay")
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"first", "second"} {
		if err := os.WriteFile(path, []byte("*:*:*:relay:"+expected), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual := hosts[1].reloadConfig(); actual.Password != expected || actual.Host != "db2" {
			t.Errorf("expected password %q for db2, actual %q for %s", expected, actual.Password, actual.Host)
		}
	}
}
