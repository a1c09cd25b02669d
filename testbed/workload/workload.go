// Package workload reads the workload directories that workloads/README.md describes.
package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"

	"pgfanout/workloads"
)

// Subscription is a line of subscriptions.tsv.
type Subscription struct {
	Name         string
	Publications []string
}

// Workload is a schema, its publications and its transactions.
type Workload struct {
	Name string
	// Schema runs on the publisher and on every subscriber.
	Schema string
	// Seed and then Publications run on the publisher.
	Seed         string
	Publications string
	// UnprunedSQL, which may be empty, keeps the publisher fast while a long transaction prevents pruning.
	UnprunedSQL string
	// Invariants are queries that return no rows on any commit-order prefix of the first subscription.
	Invariants    []string
	Subscriptions []Subscription
	Scripts       []*Script
	// IsolatedScript writes no row that another transaction writes. It is nil if the workload has none.
	IsolatedScript *Script
}

// ListNames returns the names of the embedded workloads that package load can run.
func ListNames() []string { return listDirectoriesWith("schema.sql") }

func listDirectoriesWith(fileName string) []string {
	paths, _ := fs.Glob(workloads.Files, "*/"+fileName) // the pattern is valid
	var names []string
	for _, match := range paths {
		names = append(names, path.Dir(match))
	}
	return names
}

// splitColumns iterates over the two tab-separated columns of each line that is not blank.
func splitColumns(text string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(text) {
			first, second, _ := strings.Cut(strings.TrimSpace(line), "\t")
			if first != "" && !yield(first, second) {
				return
			}
		}
	}
}

func parseSubscriptions(text string) []Subscription {
	var subscriptions []Subscription
	for name, publications := range splitColumns(text) {
		subscriptions = append(subscriptions, Subscription{name, strings.Split(publications, ",")})
	}
	return subscriptions
}

// Load reads an embedded workload.
func Load(name string) (*Workload, error) {
	if !slices.Contains(ListNames(), name) {
		return nil, fmt.Errorf("unknown workload %q: expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	var errs []error
	readFile := func(fileName string, isRequired bool) string {
		content, err := fs.ReadFile(workloads.Files, path.Join(name, fileName))
		if isRequired {
			errs = append(errs, err)
		}
		return string(content)
	}
	parseFile := func(fileName, text, weight string) *Script {
		script, err := parseScript(text)
		if err == nil {
			script.Weight, err = strconv.ParseFloat(weight, 64)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s/%s: %w", name, fileName, err))
		}
		return script
	}
	w := &Workload{
		Name: name, Schema: readFile("schema.sql", true), Seed: readFile("seed.sql", true),
		Publications: readFile("publications.sql", true), Invariants: splitStatements(readFile("invariants.sql", false)),
		UnprunedSQL: readFile("unpruned.sql", false),
	}
	w.Subscriptions = parseSubscriptions(readFile("subscriptions.tsv", true))
	for fileName, weight := range splitColumns(readFile("scripts.tsv", true)) {
		w.Scripts = append(w.Scripts, parseFile(fileName, readFile(fileName, true), weight))
	}
	if text := readFile("isolated.pgbench", false); text != "" {
		w.IsolatedScript = parseFile("isolated.pgbench", text, "0")
	}
	return w, errors.Join(errs...)
}

// GetPublisherSQL returns the statements that set up an empty publisher database.
func (w *Workload) GetPublisherSQL() string {
	return w.Schema + "\n;\n" + w.Seed + "\n;\n" + w.Publications
}

// splitStatements splits at each semicolon that ends a line.
func splitStatements(text string) []string {
	var statements []string
	for statement := range strings.SplitSeq(text+"\n", ";\n") {
		if statement = strings.TrimSpace(statement); statement != "" {
			statements = append(statements, statement)
		}
	}
	return statements
}
