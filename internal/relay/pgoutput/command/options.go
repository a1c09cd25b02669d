package command

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/pgoutput/wire"
)

// The versions of the logical replication protocol that introduce an option.
const (
	streamingVersion   = 2
	twoPhaseVersion    = 3
	parallelVersion    = 4
	maxProtocolVersion = 4
)

// optionSet holds the options of a command that have not been taken yet.
type optionSet struct {
	*scanner
	values map[string]string
}

// readOptions reads a parenthesized list, if there is one. An option without a value is "true".
func (s *scanner) readOptions() optionSet {
	options := optionSet{scanner: s, values: map[string]string{}}
	if !s.acceptToken("(") {
		return options
	}
	for hasNext := true; hasNext; hasNext = s.acceptToken(",") {
		name, value := s.readName(), "true"
		if s.kind != tokenSymbol && s.kind != tokenEnd {
			value = s.readToken()
		}
		options.addOption(name, value)
	}
	s.requireToken(")")
	return options
}

// readLegacyOptions reads the keywords that CREATE_REPLICATION_SLOT had before PostgreSQL 15.
func (o optionSet) readLegacyOptions() {
	for {
		switch {
		case o.acceptToken("EXPORT_SNAPSHOT"):
			o.addOption("snapshot", string(SnapshotExport))
		case o.acceptToken("NOEXPORT_SNAPSHOT"):
			o.addOption("snapshot", string(SnapshotNothing))
		case o.acceptToken("USE_SNAPSHOT"):
			o.addOption("snapshot", string(SnapshotUse))
		case o.acceptToken("TWO_PHASE"):
			o.addOption("two_phase", "true")
		default:
			return
		}
	}
}

func (o optionSet) hasOption(name string) bool {
	_, isPresent := o.values[name]
	return isPresent
}

func (o optionSet) addOption(name, value string) {
	if o.hasOption(name) {
		o.recordError(sqlconn.CodeSyntaxError, "option %.63q is given twice", name)
	}
	o.values[name] = value
}

func (o optionSet) takeRequired(name string) string {
	if !o.hasOption(name) {
		o.recordError(sqlconn.CodeInvalidParameterValue, "option %q is missing", name)
	}
	defer delete(o.values, name)
	return o.values[name]
}

// takeChoice returns the first of choices if the option is absent.
func (o optionSet) takeChoice(name string, choices ...string) string {
	if !o.hasOption(name) {
		return choices[0]
	}
	value := lowerASCII(o.takeRequired(name))
	if !slices.Contains(choices, value) {
		o.recordError(sqlconn.CodeInvalidParameterValue, "option %q: expected one of %q, actual %.63q", name, choices, value)
	}
	return value
}

var (
	falseValues = []string{"false", "off", "0"}
	trueValues  = []string{"true", "on", "1"}
)

func (o optionSet) takeBoolean(name string) bool {
	return slices.Contains(trueValues, o.takeChoice(name, slices.Concat(falseValues, trueValues)...))
}

func (o optionSet) requireEmpty() {
	if len(o.values) > 0 {
		o.recordError(sqlconn.CodeFeatureNotSupported, "option %.63q is not supported by a pgfanout relay", slices.Min(slices.Collect(maps.Keys(o.values))))
	}
}

// takePluginOptions takes the options of pgoutput. It accepts streaming, which only permits the server to send open transactions.
func (o optionSet) takePluginOptions(start *StartReplication) {
	versionText := o.takeRequired("proto_version")
	version, err := strconv.Atoi(versionText)
	if err != nil || version < 1 || version > maxProtocolVersion {
		o.recordError(sqlconn.CodeFeatureNotSupported, "proto_version: expected 1 to %d, actual %.63q", maxProtocolVersion, versionText)
	}
	requireVersion := func(isUsed bool, option string, minVersion int) {
		if isUsed && version < minVersion {
			o.recordError(sqlconn.CodeInvalidParameterValue, "%s needs proto_version %d or higher, actual %d", option, minVersion, version)
		}
	}
	start.Publications = o.splitNames(o.takeRequired("publication_names"))
	start.IsBinary = o.takeBoolean("binary")
	start.IsTwoPhase = o.takeBoolean("two_phase")
	requireVersion(start.IsTwoPhase, "two_phase", twoPhaseVersion)
	streaming := o.takeChoice("streaming", slices.Concat(falseValues, trueValues, []string{"parallel"})...)
	requireVersion(streaming == "parallel", "streaming = parallel", parallelVersion)
	requireVersion(slices.Contains(trueValues, streaming), "streaming", streamingVersion)
	start.IncludesMessages = o.takeBoolean("messages")
	start.OmitsOrigins = o.takeChoice("origin", "any", "none") == "none"
	o.requireEmpty()
}

// listElementPattern matches the first name of a list. Unlike in SQL, a name without quotes can have any character but a comma or a space.
var listElementPattern = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([^\s,"][^\s,]*))\s*(,|$)`)

func (o optionSet) splitNames(list string) (names []string) {
	for rest := list; ; {
		groups := listElementPattern.FindStringSubmatch(rest)
		if groups == nil {
			o.recordError(wire.CodeInvalidName, "publication_names: expected names that commas separate, actual %.200q", list)
			return nil
		}
		names = append(names, strings.ReplaceAll(groups[1], `""`, `"`)+lowerASCII(groups[2]))
		if rest = rest[len(groups[0]):]; groups[3] == "" {
			return slices.Compact(slices.Sorted(slices.Values(names)))
		}
	}
}
