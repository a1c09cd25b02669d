package bench

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"pgfanout/testbed/topology"
)

const builtInName = "built-in"

// Contender is one way to replicate.
type Contender struct {
	Name string
	// Binary is the path of pgfanout; empty selects the default.
	Binary           string
	SubscriptionKeys topology.Keys
	// Environment holds NAME=VALUE pairs for the contender's processes.
	Environment []string
}

func (c Contender) isBuiltIn() bool { return c.Name == builtInName }

// ParseContender parses "[PATH][,KEY=VALUE...]". An upper-case KEY is an environment variable and
// any other is a subscription key. The commonKeys precede those of the specification.
func ParseContender(specification string, commonKeys []string) (Contender, error) {
	parts := strings.Split(specification, ",")
	contender := Contender{Name: "pgfanout", Binary: parts[0]}
	if contender.Binary != "" {
		contender.Name = filepath.Base(contender.Binary)
	}
	keys := slices.Clone(commonKeys)
	for _, assignment := range parts[1:] {
		contender.Name += "," + strings.ReplaceAll(assignment, "=", ":")
		if name, _, _ := strings.Cut(assignment, "="); name == strings.ToUpper(name) {
			contender.Environment = append(contender.Environment, assignment)
		} else {
			keys = append(keys, assignment)
		}
	}
	var err error
	contender.SubscriptionKeys, err = ParseKeys(keys)
	return contender, err
}

// ParseKeys parses KEY=VALUE pairs. A value that is not valid TOML is a string.
func ParseKeys(assignments []string) (topology.Keys, error) {
	keys := topology.Keys{}
	for _, assignment := range assignments {
		name, value, ok := strings.Cut(assignment, "=")
		if !ok {
			return nil, fmt.Errorf("invalid key %q: expected KEY=VALUE", assignment)
		}
		if toml.Unmarshal([]byte(assignment), &keys) != nil {
			keys[name] = value
		}
	}
	return keys, nil
}

// resolveContenders finds the binaries, makes the names unique and adds built-in replication.
func (r *runner) resolveContenders() (err error) {
	r.Contenders = slices.Clone(r.Contenders)
	names := map[string]bool{builtInName: true}
	for index := range r.Contenders {
		contender := &r.Contenders[index]
		if contender.Binary == "" {
			contender.Binary, err = topology.GetBinary("pgfanout")
		} else {
			contender.Binary, err = exec.LookPath(contender.Binary)
		}
		if err != nil {
			return err
		}
		if names[contender.Name] {
			contender.Name += fmt.Sprintf("#%d", index+1)
		}
		names[contender.Name] = true
	}
	if !r.SkipBuiltIn {
		r.Contenders = append(r.Contenders, Contender{Name: builtInName})
	}
	return nil
}
