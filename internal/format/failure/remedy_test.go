package failure

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"pgfanout/internal/format/schema"
)

func TestEveryCodeHasRemedy(t *testing.T) {
	source, err := os.ReadFile("code.go")
	if err != nil {
		t.Fatal(err)
	}
	if expected := len(regexp.MustCompile(`Code += "`).FindAll(source, -1)); len(remedies) != expected {
		t.Errorf("expected %d remedies, actual %d", expected, len(remedies))
	}
}

func TestOnlyConflictSuggestsSkip(t *testing.T) {
	for code := range remedies {
		commands := strings.Join(New(code, "cause").WithLSN(1).ListCommands("billing"), "\n")
		if strings.Contains(commands, "pgfanout skip") != (code == CodeConflict) {
			t.Errorf("code %s has the commands %q", code, commands)
		}
	}
}

func TestRemedyQuotesTableForShell(t *testing.T) {
	actual := New(CodeCopyRequired, "cause").WithTable(schema.TableName{Namespace: "a", Name: "$(b) c"}).WithColumn("d").Describe("billing")
	if expected := "column \"d\" of table a.$(b) c: cause; run `pgfanout resync billing --table 'a.$(b) c'`"; actual != expected {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
}
