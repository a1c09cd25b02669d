package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2/unstable"

	"pgfanout/internal/base/pg"
)

// source maps the keys of a file to their lines, and collects the errors found in it.
type source struct {
	path string
	// lines is keyed by "max_slot_lag", "publisher.dsn", "relay.0" (the header) or "relay.0.name".
	lines  map[string]int
	errors []error
}

// tableTypes maps a table name to the structure that lists its keys; "" is the top level.
var tableTypes = map[string]reflect.Type{
	defaultsTable:  reflect.TypeFor[Subscription](),
	"":             reflect.TypeFor[Config](),
	"publisher":    reflect.TypeFor[Publisher](),
	"relay":        reflect.TypeFor[Relay](),
	"subscription": reflect.TypeFor[Subscription](),
	"consumer":     reflect.TypeFor[Consumer](),
}

func (s *source) addErrorAtLine(line int, format string, arguments ...any) {
	location := s.path
	if line > 0 {
		location = fmt.Sprintf("%s:%d", s.path, line)
	}
	message := location + ": " + fmt.Sprintf(format, arguments...)
	// An invalid default fails for each subscription.
	if !slices.ContainsFunc(s.errors, func(err error) bool { return err.Error() == message }) {
		s.errors = append(s.errors, errors.New(message))
	}
}

// addError reports an error at the line of key, or of its table's header if key is absent.
func (s *source) addError(key, format string, arguments ...any) {
	line, isPresent := s.lines[key]
	if separator := strings.LastIndex(key, "."); !isPresent && separator >= 0 {
		line = s.lines[key[:separator]]
	}
	s.addErrorAtLine(line, format, arguments...)
}

// indexKeys records the line of each key, and reports syntax errors, unknown and repeated keys,
// and values of the wrong type.
func (s *source) indexKeys(data []byte) {
	var parser unstable.Parser
	parser.Reset(data)
	table := ""
	prefix := ""
	elementCounts := map[string]int{}
	line, lineOffset := 1, 0
	for parser.NextExpression() {
		node := parser.Expression()
		key, offset := getKey(node)
		line += bytes.Count(data[lineOffset:offset], []byte("\n")) // Parser.Shape would count from the start of the file
		lineOffset = offset
		if node.Kind == unstable.KeyValue {
			s.indexKeyValue(table, prefix, key, line, node.Value())
			continue
		}
		table = key
		prefix = key
		if node.Kind == unstable.ArrayTable {
			prefix = fmt.Sprintf("%s.%d", key, elementCounts[key])
			elementCounts[key]++
		}
		s.checkHeader(table, node.Kind == unstable.ArrayTable, line)
		s.recordKey(prefix, "["+table+"]", line)
		prefix += "."
	}
	var parserError *unstable.ParserError
	if errors.As(parser.Error(), &parserError) {
		offset := min(max(cap(data)-cap(parserError.Highlight), 0), len(data))
		s.addErrorAtLine(bytes.Count(data[:offset], []byte("\n"))+1, "%s", describeSyntaxError(parserError.Message, data[offset:]))
	}
}

// describeSyntaxError returns the cause and the remedy of an error at the start of rest.
func describeSyntaxError(cause string, rest []byte) string {
	switch character, size := utf8.DecodeRune(rest); {
	case character == '\r':
		return "invalid TOML (a line ends with a carriage return alone): save the file with LF or CRLF line endings"
	case bytes.HasPrefix(rest, []byte("```")):
		return "invalid TOML (a Markdown code fence): delete the lines that start with ```"
	case size > 1:
		cause = fmt.Sprintf("%#U, probably pasted from formatted text", character) // the parser names only its first byte
	}
	return fmt.Sprintf(`invalid TOML (%s): write key = "text" with plain spaces and straight quotes, and start comments with #`, cause)
}

func getKey(node *unstable.Node) (key string, offset int) {
	var parts []string
	for iterator := node.Key(); iterator.Next(); {
		parts = append(parts, string(iterator.Node().Data))
		offset = int(iterator.Node().Raw.Offset)
	}
	return strings.Join(parts, "."), offset
}

func isSingleTable(table string) bool { return table == "publisher" || table == defaultsTable }

func formatHeader(table string) string {
	if isSingleTable(table) {
		return "[" + table + "]"
	}
	return "[[" + table + "]]"
}

func (s *source) checkHeader(table string, isArray bool, line int) {
	switch {
	case table == "" || tableTypes[table] == nil:
		s.addErrorAtLine(line, "unknown table %q: write [publisher], [[relay]], [[subscription]] or [[consumer]]", table)
	case isArray == isSingleTable(table):
		s.addErrorAtLine(line, "wrong number of brackets: write %s", formatHeader(table))
	}
}

func (s *source) recordKey(path, name string, line int) {
	if previousLine, isRepeated := s.lines[path]; isRepeated {
		s.addErrorAtLine(line, "%s is already set at line %d: remove one, or add the missing table header between them", name, previousLine)
	}
	s.lines[path] = line
}

func (s *source) indexKeyValue(table, prefix, key string, line int, value *unstable.Node) {
	if tableTypes[table] == nil {
		return // checkHeader has reported the table
	}
	fieldType, isKnown := getFieldTypes(table)[key]
	if !isKnown {
		s.addErrorAtLine(line, "unknown key %q: %s", key, suggestKey(table, key))
		return
	}
	s.recordKey(prefix+key, key, line)
	if err := checkValue(fieldType, value); err != nil {
		s.addErrorAtLine(line, "%s: %v", key, err)
	}
}

// fieldTypes holds the results of getFieldTypes.
var fieldTypes = func() map[string]map[string]reflect.Type {
	types := map[string]map[string]reflect.Type{}
	for table, tableType := range tableTypes {
		types[table] = map[string]reflect.Type{}
		for field := range tableType.Fields() {
			if key := field.Tag.Get("toml"); field.IsExported() && key != "-" && tableTypes[key] == nil {
				types[table][key] = field.Type
			}
		}
	}
	return types
}()

// getFieldTypes returns the keys that take a value in table.
func getFieldTypes(table string) map[string]reflect.Type { return fieldTypes[table] }

func checkValue(fieldType reflect.Type, value *unstable.Node) error {
	expectedKind := unstable.String
	description := "a string in quotes"
	switch fieldType {
	case reflect.TypeFor[ByteSize]():
		return new(ByteSize).UnmarshalText(value.Data)
	case reflect.TypeFor[pg.LSN]():
		return new(pg.LSN).UnmarshalText(value.Data)
	case reflect.TypeFor[int]():
		expectedKind = unstable.Integer
		description = "an integer without quotes"
	case reflect.TypeFor[*bool]():
		expectedKind = unstable.Bool
		description = "true or false without quotes"
	case reflect.TypeFor[Machines]():
		description = `a string in quotes, or a list of strings such as ["first", "second"]`
		if value.Kind == unstable.Array {
			expectedKind = unstable.Array
		}
	case reflect.TypeFor[[]string]():
		expectedKind = unstable.Array
		description = `a list of strings, such as ["first", "second"]`
	}
	isValid := value.Kind == expectedKind
	for elements := value.Children(); isValid && elements.Next(); {
		isValid = elements.Node().Kind == unstable.String
	}
	if !isValid {
		return fmt.Errorf("expected %s", description)
	}
	return nil
}

// suggestKey returns the remedy for a key that table does not have.
func suggestKey(table, key string) string {
	if _, isTopLevel := getFieldTypes("")[key]; isTopLevel {
		return "move it to the top of the file, above the first table header"
	}
	keys := slices.Sorted(maps.Keys(getFieldTypes(table)))
	for _, candidate := range keys {
		if computeEditDistance(strings.ToLower(key), candidate) <= 1+len(candidate)/5 {
			return fmt.Sprintf("did you mean %q?", candidate)
		}
	}
	var headers []string
	for _, other := range slices.Sorted(maps.Keys(tableTypes)) {
		if _, isKnown := getFieldTypes(other)[key]; isKnown && other != defaultsTable {
			headers = append(headers, formatHeader(other))
		}
	}
	if len(headers) > 0 {
		return "it belongs under " + strings.Join(headers, " or ")
	}
	return "the keys here are " + strings.Join(keys, ", ")
}

// computeEditDistance returns the Levenshtein distance between the bytes of left and right.
func computeEditDistance(left, right string) int {
	distances := make([]int, len(right)+1)
	for index := range distances {
		distances[index] = index
	}
	for leftIndex := range len(left) {
		diagonal := distances[0]
		distances[0]++
		for rightIndex := range len(right) {
			if left[leftIndex] != right[rightIndex] {
				diagonal++
			}
			diagonal, distances[rightIndex+1] = distances[rightIndex+1], min(diagonal, distances[rightIndex]+1, distances[rightIndex+1]+1)
		}
	}
	return distances[len(right)]
}
