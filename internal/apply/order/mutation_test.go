package order

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var shouldMutate = flag.Bool("mutate", false, "compile the package with each bug of testdata/mutations.txt, and require that the simulation finds it")

// defaultMutations are compiled without -mutate too.
var defaultMutations = []string{
	"compaction deletes the last complete record", "recovery ignores a wrong outcome", "a rollback is not recorded first",
	"restart_lsn passes a PREPARE that must be sent again", "an entry is applied twice", "a PREPARE that is in doubt is deferred",
}

// TestMutations reads blocks of four lines: a name, a file, a text that the file has once, and its replacement.
// Of one that it does not compile, it checks only that it still applies.
func TestMutations(t *testing.T) {
	content, err := os.ReadFile("testdata/mutations.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range defaultMutations {
		if !strings.Contains(string(content), name+"\n") {
			t.Errorf("testdata/mutations.txt lacks %q", name)
		}
	}
	for block := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		lines := strings.Split(block, "\n")
		t.Run(lines[0], func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(lines[1])
			if count := strings.Count(string(source), lines[2]); err != nil || count != 1 {
				t.Fatalf("occurrences of %q in %s: expected 1, actual %d (%v)", lines[2], lines[1], count, err)
			}
			if *shouldMutate || slices.Contains(defaultMutations, lines[0]) {
				requireViolation(t, lines[1], strings.Replace(string(source), lines[2], lines[3], 1))
			}
		})
	}
}

var violationPattern = regexp.MustCompile(`seed \d+: .*`)

func requireViolation(t *testing.T, name, source string) {
	path, _ := filepath.Abs(name)
	directory := t.TempDir()
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: filepath.Join(directory, name)}})
	for name, content := range map[string]string{name: source, "overlay.json": string(overlay)} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", filepath.Join(directory, "overlay.json"),
		".", "-run", "TestSimulationKeepsPromises", "-seeds", "10000").CombinedOutput()
	found := violationPattern.Find(output)
	if found == nil {
		t.Fatalf("expected a violation, actual output:\n%s", output)
	}
	t.Logf("%s", found)
}
