package workload

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// Script is the body of one transaction, parsed from a subset of pgbench's script language.
type Script struct {
	// Weight is the relative frequency from scripts.tsv.
	Weight float64
	// IsTwoPhase is set if the file ends its transaction with PREPARE TRANSACTION.
	IsTwoPhase bool
	// Variables holds one distribution for each \set line.
	Variables []Distribution
	// Statements excludes transaction control.
	Statements []Statement
}

// Statement is SQL text whose parameter $n is the variable at VariableIndexes[n-1].
type Statement struct {
	SQL             string
	VariableIndexes []int
}

// Distribution draws a random integer.
type Distribution func(*rand.Rand) int64

var (
	setPattern      = regexp.MustCompile(`^\\set (\w+) (\w+)\((-?\d+), (-?\d+)(?:, ([\d.]+))?\)$`)
	variablePattern = regexp.MustCompile(`:+\w+`)
)

// parseScript ignores everything from PREPARE TRANSACTION on, because the load generator chooses
// the GID, the verdict and its delay.
func parseScript(text string) (*Script, error) {
	script := &Script{}
	text, _, script.IsTwoPhase = strings.Cut(text, "PREPARE TRANSACTION")
	variableIndexes := map[string]int{}
	var sql strings.Builder
	for line := range strings.Lines(text) {
		trimmed := strings.TrimSpace(line)
		switch {
		case trimmed == "BEGIN;" || trimmed == "COMMIT;" || strings.HasPrefix(trimmed, "--"):
		case strings.HasPrefix(trimmed, `\`):
			match := setPattern.FindStringSubmatch(trimmed)
			if match == nil {
				return nil, fmt.Errorf(`unsupported command %q: expected \set NAME FUNCTION(MIN, MAX[, PARAMETER])`, trimmed)
			}
			distribution, err := parseDistribution(match[2], match[3], match[4], match[5])
			if err != nil {
				return nil, fmt.Errorf("%q: %w", trimmed, err)
			}
			variableIndexes[":"+match[1]] = len(script.Variables)
			script.Variables = append(script.Variables, distribution)
		default:
			sql.WriteString(line)
		}
	}
	for _, text := range splitStatements(sql.String()) {
		var statement Statement
		statement.SQL = variablePattern.ReplaceAllStringFunc(text, func(reference string) string {
			index, ok := variableIndexes[reference]
			if !ok {
				return reference // a cast or a part of a literal
			}
			statement.VariableIndexes = append(statement.VariableIndexes, index)
			return "$" + strconv.Itoa(len(statement.VariableIndexes))
		})
		script.Statements = append(script.Statements, statement)
	}
	if len(script.Statements) == 0 {
		return nil, errors.New("the script has no SQL statement")
	}
	return script, nil
}

func parseDistribution(function, minimumText, maximumText, parameterText string) (Distribution, error) {
	minimum, minimumErr := strconv.ParseInt(minimumText, 10, 64)
	maximum, maximumErr := strconv.ParseInt(maximumText, 10, 64)
	valueCount := maximum - minimum + 1
	if minimumErr != nil || maximumErr != nil || maximum < minimum || valueCount <= 0 {
		return nil, fmt.Errorf("invalid range from %s to %s", minimumText, maximumText)
	}
	parameter, _ := strconv.ParseFloat(parameterText, 64) // 0 if absent or invalid
	switch {
	case function == "random":
		return func(random *rand.Rand) int64 { return minimum + random.Int64N(valueCount) }, nil
	case function == "random_exponential" && parameter > 0:
		// Inverse transform sampling of an exponential distribution truncated to [0, 1).
		mass := -math.Expm1(-parameter)
		return func(random *rand.Rand) int64 {
			return minimum + int64(-math.Log1p(-mass*random.Float64())/parameter*float64(valueCount))
		}, nil
	case function == "random_zipfian" && parameter > 1:
		return func(random *rand.Rand) int64 {
			return minimum + int64(rand.NewZipf(random, parameter, 1, uint64(valueCount-1)).Uint64())
		}, nil
	}
	return nil, errors.New("expected random, random_exponential with a parameter > 0 or random_zipfian with a parameter > 1")
}
