package workload

import (
	"fmt"
	"slices"
	"testing"
	"testing/fstest"
)

func TestLoadSuiteAppliesOptionsAndDefaults(t *testing.T) {
	files := fstest.MapFS{"cases.tsv": {Data: []byte("plain\t10\r\n\ntuned\t20")}}
	for _, name := range []string{"plain", "tuned"} {
		files[name+"/scripts.tsv"] = &fstest.MapFile{Data: []byte("first.pgbench\t9\nsecond.pgbench\t1\n")}
		files[name+"/subscriptions.tsv"] = &fstest.MapFile{Data: []byte("analytics\teverything\n")}
	}
	files["tuned/options.json"] = &fstest.MapFile{Data: []byte(`{"transaction_count": 7, "client_count": 2, "settings": {"work_mem": 21000000}}`)}
	cases, err := LoadSuite(files)
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, c := range cases {
		actual = append(actual, fmt.Sprintf("%s %d %d %d %v %v", c.Name, c.Size, c.TransactionCount, c.ClientCount, c.Scripts, c.Settings))
	}
	expected := []string{
		"plain 10 10 4 [first.pgbench@9 second.pgbench@1] map[]",
		"tuned 20 7 2 [first.pgbench@9 second.pgbench@1] map[work_mem:21000000]",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
}

func TestEmbeddedSuitesLoad(t *testing.T) {
	names := ListSuiteNames()
	if !slices.Contains(names, "untuned") {
		t.Fatalf("expected the suite untuned among %q", names)
	}
	for _, name := range names {
		if cases, err := LoadEmbeddedSuite(name); err != nil || len(cases) == 0 {
			t.Errorf("suite %s: %d cases, error %v", name, len(cases), err)
		}
	}
}
