package manualtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pgfanout/testbed/topology"
)

const repositoryRoot = "../.."

// block is a fenced code block.
type block struct{ section, language, text string }

var blockPattern = regexp.MustCompile("(?ms)^## ([^\n]*)$|^```(\\w+)\n(.*?)^```$")

func readPage(t *testing.T, page string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(repositoryRoot, page))
	topology.RequireNoError(t, err)
	return string(text)
}

func readBlocks(t *testing.T, page string) (blocks []block) {
	t.Helper()
	section := ""
	for _, match := range blockPattern.FindAllStringSubmatch(readPage(t, page), -1) {
		if match[1] != "" {
			section = match[1]
		} else {
			blocks = append(blocks, block{section, match[2], match[3]})
		}
	}
	return blocks
}

// shell runs blocks in one directory, as a user would in a terminal.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
	// runConsoleBlock supplies the effect of a block that cannot run in a test.
	runConsoleBlock func()
	// runScript runs a block marked sh; the default is requireSuccess.
	runScript func(script string)
	// output accumulates the output of all scripts.
	output string
}

// newShell returns a shell whose PATH has binary and the client programs of the publisher.
func newShell(t *testing.T, top *topology.Topology, directory, binary string) *shell {
	path := strings.Join([]string{filepath.Dir(binary), top.Publisher.Server.BinaryDirectory, os.Getenv("PATH")}, ":")
	s := &shell{t: t, directory: directory, environment: append(os.Environ(),
		"PATH="+path, "PUBLISHER="+top.Publisher.GetDSN(), "SUBSCRIBER="+top.Subscribers[0].GetDSN())}
	s.runScript = s.requireSuccess
	return s
}

// connectionPattern matches the examples of connection strings, which the environment replaces.
var connectionPattern = regexp.MustCompile(`(?m)^export [A-Z]+="host=.*$`)

func (s *shell) requireSuccess(script string) {
	s.t.Helper()
	command := exec.CommandContext(s.t.Context(), "bash", "-e", "-u", "-c", connectionPattern.ReplaceAllString(script, ""))
	command.Dir = s.directory
	command.Env = s.environment
	output, err := command.CombinedOutput()
	s.output += string(output)
	if err != nil {
		s.t.Fatalf("%v:\n%s\noutput:\n%s", err, script, output)
	}
	s.t.Logf("%s\n%s", script, output)
}

func (s *shell) runSection(page, section string) {
	s.t.Helper()
	scriptCount := 0
	for _, block := range readBlocks(s.t, page) {
		switch {
		case block.section != section:
		case block.language == "sh":
			s.runScript(block.text)
			scriptCount++
		case block.language == "console":
			s.runConsoleBlock()
		}
	}
	if scriptCount == 0 {
		s.t.Fatalf("%s has no commands under %q", page, section)
	}
}

func (s *shell) requireOutput(expectedTexts ...string) {
	s.t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(s.output, expected) {
			s.t.Errorf("expected %q in the output", expected)
		}
	}
}
