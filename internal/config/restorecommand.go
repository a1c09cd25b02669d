package config

import (
	"fmt"
	"regexp"
	"strings"
)

var shellPathPattern = regexp.MustCompile(`^[\pL\pN_./+,:@=-]*$`)

// CheckShellPath returns an error unless path means the same to a shell with and without quotes.
func CheckShellPath(path string) error {
	if !shellPathPattern.MatchString(path) {
		return fmt.Errorf("restore_command cannot receive a file in %q: expected a path of letters, digits and the characters _./+,:@=-", path)
	}
	return nil
}

func (v validator) validateRestoreCommand(prefix string, relay *Relay) {
	if relay.RestoreCommand == "" {
		return
	}
	// The message omits the command, which may hold a secret.
	if text := strings.ReplaceAll(relay.RestoreCommand, "%%", ""); !strings.Contains(text, "%f") || !strings.Contains(text, "%p") {
		v.addError(prefix+"restore_command", `restore_command must copy the segment %%f to the path %%p, as in "cp /mnt/archive/%%f %%p"`)
	}
	if err := CheckShellPath(relay.DataDirectory); err != nil {
		v.addError(prefix+"data_directory", "%v", err)
	}
}
