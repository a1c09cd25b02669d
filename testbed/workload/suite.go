package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"pgfanout/workloads"
)

// suiteIndexName is the file that lists the cases of a suite.
const suiteIndexName = "cases.tsv"

// Case is a workload whose files psql and pgbench run, so that it may use all of their commands.
type Case struct {
	Name string `json:"-"`
	// Files is the case's directory.
	Files fs.FS `json:"-"`
	// Size is the value of the variable :size.
	Size          int64          `json:"-"`
	Subscriptions []Subscription `json:"-"`
	// Scripts holds FILE@WEIGHT for each script.
	Scripts []string `json:"-"`

	TransactionCount int64 `json:"transaction_count"`
	ClientCount      int   `json:"client_count"`
	// Settings apply to the publisher's and the subscriber's server.
	Settings map[string]any `json:"settings"`
}

// ListSuiteNames returns the names of the embedded suites.
func ListSuiteNames() []string { return listDirectoriesWith(suiteIndexName) }

// LoadEmbeddedSuite reads the cases of an embedded suite.
func LoadEmbeddedSuite(name string) ([]*Case, error) {
	files, err := fs.Sub(workloads.Files, name)
	if err != nil {
		return nil, err
	}
	return LoadSuite(files)
}

// LoadSuite reads the cases that the directory's cases.tsv lists.
func LoadSuite(files fs.FS) ([]*Case, error) {
	index, err := fs.ReadFile(files, suiteIndexName)
	if err != nil {
		return nil, err
	}
	var cases []*Case
	for name, size := range splitColumns(string(index)) {
		loaded, err := loadCase(files, name, size)
		if err != nil {
			return nil, fmt.Errorf("case %q: %w", name, err)
		}
		cases = append(cases, loaded)
	}
	return cases, nil
}

func loadCase(suiteFiles fs.FS, name, sizeText string) (*Case, error) {
	files, err := fs.Sub(suiteFiles, name)
	if err != nil {
		return nil, err
	}
	size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
	subscriptions, subscriptionsErr := fs.ReadFile(files, "subscriptions.tsv")
	scripts, scriptsErr := fs.ReadFile(files, "scripts.tsv")
	c := &Case{Name: name, Files: files, Size: size, Subscriptions: parseSubscriptions(string(subscriptions))}
	if err := errors.Join(sizeErr, subscriptionsErr, scriptsErr, c.readOptions()); err != nil {
		return nil, err
	}
	for fileName, weight := range splitColumns(string(scripts)) {
		c.Scripts = append(c.Scripts, fileName+"@"+weight)
	}
	c.TransactionCount = cmp.Or(c.TransactionCount, size)
	c.ClientCount = cmp.Or(c.ClientCount, 4)
	return c, nil
}

func (c *Case) readOptions() error {
	content, err := fs.ReadFile(c.Files, "options.json")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(c); err != nil {
		return fmt.Errorf("options.json: %w", err)
	}
	return nil
}
