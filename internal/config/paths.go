package config

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

var (
	homePrefixPattern = regexp.MustCompile(`^(~|\$HOME|\$\{HOME\})(/|$)`)
	// shellSyntaxPattern matches what a shell would expand.
	shellSyntaxPattern = regexp.MustCompile(`^~|(^|/)\$[A-Za-z_{]`)
)

func (s *source) resolvePaths(config *Config) {
	config.CredentialsDirectory = s.resolvePath("credentials_directory", config.CredentialsDirectory)
	for index := range config.Relays {
		relay := &config.Relays[index]
		relay.DataDirectory = s.resolvePath(fmt.Sprintf("relay.%d.data_directory", index), relay.DataDirectory)
	}
}

// resolvePath returns an absolute path for the value of key. It expands no other variable than HOME, because the processes
// that read one file have different environments.
func (s *source) resolvePath(key, path string) string {
	if prefix := homePrefixPattern.FindString(path); prefix != "" {
		// Releases before 0.5.0 expanded nothing, and may have stored data below the literal name.
		literalPath := filepath.Join(filepath.Dir(s.path), path)
		if _, err := os.Stat(literalPath); err == nil {
			return literalPath
		}
		homeDirectory, err := os.UserHomeDir()
		if err != nil {
			s.addError(key, "cannot expand path %q, because %v: write an absolute path", path, err)
		}
		return filepath.Join(homeDirectory, path[len(prefix):])
	}
	if path == "" {
		return ""
	}
	absolutePath := filepath.Clean(path)
	if !filepath.IsAbs(path) {
		absolutePath = filepath.Join(filepath.Dir(s.path), path)
	}
	if shellSyntaxPattern.MatchString(path) {
		if _, err := os.Stat(absolutePath); err != nil {
			s.addError(key, "path %q has a variable or a user name, but only a leading ~ or $HOME is expanded: write an absolute path", path)
		}
	}
	return absolutePath
}
