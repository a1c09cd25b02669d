package topology

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// FindProgram returns the binary of a program, and the directories of the libraries that scripts/install-programs has unpacked for it.
func FindProgram(name string) (binary, libraryPath string, err error) {
	moduleDirectory, err := findModuleDirectory()
	if err != nil {
		return "", "", err
	}
	root := filepath.Join(moduleDirectory, "bin", name, "usr")
	for _, candidate := range []string{name, "/usr/sbin/" + name, filepath.Join(root, "sbin", name), filepath.Join(root, "bin", name)} {
		if path, err := exec.LookPath(candidate); err == nil {
			directories, err := filepath.Glob(filepath.Join(root, "lib", "*"))
			return path, strings.Join(directories, ":"), err
		}
	}
	return "", "", fmt.Errorf("find %s: %w; run scripts/install-programs %[1]s", name, exec.ErrNotFound)
}
