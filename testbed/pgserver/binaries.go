package pgserver

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// PostGISVersion is the major version that scripts/install-postgres installs with PostGIS.
const PostGISVersion = 18

// Versions lists the major versions to test, in ascending order: those in $PGFANOUT_TEST_VERSIONS, which
// commas separate, or else those that scripts/install-postgres can install.
var Versions = parseVersions(cmp.Or(os.Getenv("PGFANOUT_TEST_VERSIONS"), "15,16,17,18"))

func parseVersions(list string) (versions []int) {
	for field := range strings.SplitSeq(list, ",") {
		version, err := strconv.Atoi(field)
		if err != nil {
			panic(fmt.Errorf("PGFANOUT_TEST_VERSIONS: %w", err))
		}
		versions = append(versions, version)
	}
	slices.Sort(versions)
	return versions
}

// binaryDirectories caches the successful results of FindBinaries by major version.
var binaryDirectories sync.Map

// FindBinaries returns the directory of the server programs of a major version. It searches
// $PGFANOUT_POSTGRES_<major>, the directory that scripts/install-postgres fills, PATH and Debian's
// layout, in this order.
func FindBinaries(version int) (string, error) {
	if directory, ok := binaryDirectories.Load(version); ok {
		return directory.(string), nil
	}
	variable := fmt.Sprintf("PGFANOUT_POSTGRES_%d", version)
	candidates := []string{os.Getenv(variable)}
	if candidates[0] == "" {
		candidates = []string{filepath.Join(getInstallDirectory(), strconv.Itoa(version), "bin")}
		candidates = append(candidates, filepath.SplitList(os.Getenv("PATH"))...)
		candidates = append(candidates, fmt.Sprintf("/usr/lib/postgresql/%d/bin", version))
	}
	for _, directory := range candidates {
		program, err := filepath.EvalSymlinks(filepath.Join(directory, "postgres"))
		if err == nil && readMajorVersion(program) == version {
			binaryDirectories.Store(version, filepath.Dir(program))
			return filepath.Dir(program), nil
		}
	}
	return "", fmt.Errorf("no PostgreSQL %d server in %s: run scripts/install-postgres %d, or set %s to its bin directory",
		version, strings.Join(candidates, ", "), version, variable)
}

// FindNewestVersion returns the highest installed major version.
func FindNewestVersion() (int, error) {
	for _, version := range slices.Backward(Versions) {
		if _, err := FindBinaries(version); err == nil {
			return version, nil
		}
	}
	return 0, fmt.Errorf("no PostgreSQL server of the versions %v is installed: run scripts/install-postgres any", Versions)
}

// getInstallDirectory returns the parent of the installations. Root's cache directory would be
// unreadable for the user that runs the servers.
func getInstallDirectory() string {
	cacheDirectory, err := os.UserCacheDir()
	if os.Geteuid() == 0 || err != nil {
		return "/opt/pgfanout-postgres"
	}
	return filepath.Join(cacheDirectory, "pgfanout-postgres")
}

// readMajorVersion returns 0 if the program does not run or does not print a version.
func readMajorVersion(program string) int {
	output, err := exec.Command(program, "--version").Output()
	if err != nil {
		return 0
	}
	var version int
	if _, err := fmt.Sscanf(string(output), "postgres (PostgreSQL) %d", &version); err != nil {
		return 0
	}
	return version
}
