package publication

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
)

var update = flag.Bool("update", false, "rewrite the expected output in testdata/scripts")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// printer describes the output of one filter. It panics if a descriptor is used before its definition.
type printer map[schema.TableID]*schema.Table

func describeTable(table *schema.Table) string {
	var columns []string
	for _, column := range table.Columns {
		columns = append(columns, column.Name+map[bool]string{true: "*"}[column.IsKey])
	}
	return fmt.Sprintf("%s(%s)", table.Name.Name, strings.Join(columns, ","))
}

func describeTuple(columns []schema.Column, tuple entry.Tuple) string {
	if len(tuple) == 0 {
		return ""
	}
	values := make([]entry.Value, len(columns))
	texts := make([]string, len(columns))
	for index, value := range must(values, tuple.Split(values)) {
		switch {
		case value.IsNull():
			texts[index] = "null"
		case value.IsUnchanged():
			texts[index] = "toast"
		case columns[index].Type.OID == integerType.OID:
			texts[index] = fmt.Sprint(binary.BigEndian.Uint32(value.GetData()))
		default:
			texts[index] = string(value.GetData())
		}
	}
	return " " + strings.Join(texts, ",")
}

func (p printer) describeMessages(messages []byte) (lines []string) {
	for len(messages) > 0 {
		message, rest, err := entry.CutMessage(messages)
		if line := p.describeMessage(must(message, err)); line != "" {
			lines = append(lines, line)
		}
		messages = rest
	}
	return lines
}

func (p printer) describeMessage(message entry.Message) string {
	switch kind := message.GetKind(); kind {
	case entry.MessageBegin:
		return "begin"
	case entry.MessageEnd:
		return "end"
	case entry.MessageTable:
		table := must(entry.ParseTable(message))
		p[table.ID] = table
		return ""
	case entry.MessageTruncate:
		line := "truncate"
		for _, id := range must(entry.ParseTruncate(message)).Tables {
			line += " " + p[id].Name.Name
		}
		return line
	case entry.MessageFailure:
		return "failure: " + must(entry.ParseFailure(message)).Error.Describe("NAME")
	case entry.MessageSchemaChange:
		var lines []string
		for _, change := range must(entry.ParseSchemaChange(message)) {
			lines = append(lines, describeChange(change))
		}
		return strings.Join(lines, "; ")
	case entry.MessageCopyRequired:
		required := must(entry.ParseCopyRequired(message))
		return "copy " + required.Table.Name + ": " + required.Reason
	default:
		row := must(entry.ParseRow(message))
		table := p[row.Table]
		return map[entry.MessageKind]string{'I': "insert ", 'U': "update ", 'D': "delete "}[kind] +
			describeTable(table) + describeTuple(table.Columns, row.Old) + describeTuple(table.Columns, row.New)
	}
}

func describeChange(change schema.TableChange) string {
	describeVersion := func(version *schema.SliceTable) string {
		if version == nil {
			return "none"
		}
		return describeTable(version.Table)
	}
	if change.UpdatedColumns != nil {
		return fmt.Sprint("rewrite_has_updates ", change.After.Table.Name.Name, " ", change.UpdatedColumns)
	}
	if change.HasInserts {
		return "rewrite_has_inserts " + change.After.Table.Name.Name
	}
	if change.EndsTableRewrite {
		return "end_refill " + change.After.Table.Name.Name
	}
	line := "change " + describeVersion(change.Before) + " to " + describeVersion(change.After) + []string{"", " created", " detached", " copied"}[change.Rows]
	for _, removal := range change.Removals {
		line += " " + []string{"drop", "detach", "truncate", "rewrite"}[removal.Kind] + "=" + removal.Partition.Name
		if removal.IsUnpublished {
			line += ":kept"
		}
	}
	if added := change.AddedValue; added != nil {
		columns := change.After.Table.Columns[change.After.Table.FindColumn(added.Column):][:1]
		line += " fill " + added.Column + describeTuple(columns, added.Value)
	}
	return line
}

func describeSlice(state *schema.State, publications []string) (lines []string) {
	targets, err := ResolveSlice(state, publications)
	for _, target := range targets {
		lines = append(lines, fmt.Sprintf("target %s sources=%v copy_filters=%d exact=%t",
			describeTable(target.Table), target.GetSourceOIDs(), len(target.CopyFilters), target.IsFullyPublished))
		err = errors.Join(err, target.Check(), target.CheckIdentity())
	}
	if err != nil {
		lines = append(lines, strings.Split(err.Error(), "\n")...)
	}
	return lines
}

// processInPieces feeds one message at a time from a buffer that is overwritten after each call.
func processInPieces(filter *Filter, messages []byte) (output []byte) {
	for len(messages) > 0 {
		message, rest, err := entry.CutMessage(messages)
		buffer := slices.Clone(must(message, err))
		output = must(filter.Process(output, buffer))
		clear(buffer)
		messages = rest
	}
	return output
}

// runScript returns the script with its actual output. It reports each entry to visit, with the
// filter before that entry.
func runScript(t testing.TB, text string, visit func(filter *Filter, log []byte)) string {
	var result strings.Builder
	s := newScript()
	output := printer{}
	var start command
	var filter *Filter
	newFilter := func(state *schema.State, excluded []schema.TableName) *Filter {
		if fixed := start.options["fixed"]; fixed != "" {
			return NewFixedFilter(start.arguments, state, slices.DeleteFunc(parseNames(fixed),
				func(name schema.TableName) bool { return slices.Contains(excluded, name) }))
		}
		return NewFilter(start.arguments, state, excluded)
	}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, ">") {
			continue
		}
		if result.WriteString(line); line == "\n" || line[0] == '#' {
			continue
		}
		var lines []string
		for statement := range strings.SplitSeq(line, ";") {
			c := parseCommand(statement)
			if c.name == "copied" {
				filter.SetExcluded(nil)
				continue
			}
			switch s.runCommand(c); c.name {
			case "start":
				start = c
				filter = newFilter(s.state, parseNames(c.options["excluded"]))
				lines = describeSlice(s.state, c.arguments)
			case "end":
				visit(filter, s.log)
				resumed := newFilter(filter.GetState(), filter.GetExcluded())
				lines = output.describeMessages(processInPieces(filter, s.log))
				resumed.GetMaxRouteCount = func() int { return 0 }
				if actual := (printer{}).describeMessages(must(resumed.Process(nil, s.log))); !slices.Equal(actual, lines) {
					t.Errorf("%s: a filter that resumes here gave %q, expected %q", line, actual, lines)
				}
				if filter.IsInEntry() {
					t.Errorf("%s: expected the filter between entries", line)
				}
				s.log = nil
				if lines != nil {
					lines = []string{strings.Join(lines, "; ")}
				}
			}
		}
		for _, line := range lines {
			result.WriteString("> " + line + "\n")
		}
	}
	return result.String()
}

// TestScripts compares the output of each script with its lines that start with ">".
func TestScripts(t *testing.T) {
	for _, path := range must(filepath.Glob("testdata/scripts/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected := string(must(os.ReadFile(path)))
			if actual := runScript(t, expected, func(*Filter, []byte) {}); *update {
				must(0, os.WriteFile(path, []byte(actual), 0o644))
			} else if actual != expected {
				t.Errorf("output differs; run with -update and review the changes. Actual:\n%s", actual)
			}
		})
	}
}

func runCommands(s *script, commands string) (log []byte) {
	for statement := range strings.SplitSeq(commands, ";") {
		s.runCommand(parseCommand(statement))
	}
	log = s.log
	s.log = nil
	return log
}

func TestMalformedInput(t *testing.T) {
	s := newScript()
	runCommands(s, "table a 1 id* b c; publication p 1:1,2?2=1; start p")
	for name, log := range map[string][]byte{
		"row outside an entry": runCommands(s, "insert a 1,1,1"),
		"nested entry":         runCommands(s, "begin commit; begin commit"),
		"truncated message":    runCommands(s, "begin commit")[:10],
		"short tuple":          runCommands(s, "begin commit; insert a 1,1"),
		"wrong value size":     runCommands(s, "begin commit; insert a 1,x,1"),
		"undefined descriptor": entrytest.AppendRow(runCommands(s, "begin commit"), entry.MessageInsert, entry.Row{Table: 1}),
	} {
		if _, err := NewFilter([]string{"p"}, s.state, nil).Process(nil, log); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: expected ErrMalformed, actual %v", name, err)
		}
	}
}

// FuzzProcess starts from the state and the messages of every entry of the scripts.
func FuzzProcess(f *testing.F) {
	for _, path := range must(filepath.Glob("testdata/scripts/*.txt")) {
		runScript(f, string(must(os.ReadFile(path))), func(filter *Filter, log []byte) {
			f.Add(strings.Join(filter.publications, ","), schema.AppendChange(nil, filter.GetState().ToChange()), log)
		})
	}
	f.Fuzz(func(t *testing.T, publications string, encodedState, log []byte) {
		reader := codec.NewReader(encodedState)
		change := schema.ReadChange(reader)
		if reader.Finish() != nil {
			return
		}
		output, err := NewFilter(strings.Split(publications, ","), new(schema.State).Apply(change), nil).Process(nil, log)
		for err == nil && len(output) > 0 {
			if _, output, err = entry.CutMessage(output); err != nil {
				t.Fatalf("output is malformed: %v", err)
			}
		}
	})
}
