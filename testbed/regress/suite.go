package regress

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"pgfanout/testbed/pgserver"
)

// summaryPattern matches the last line of a driver that ran its whole schedule.
var summaryPattern = regexp.MustCompile(`(?:All|(\d+) of) (\d+) tests (?:passed|failed)`)

// findDriver returns the installed program that runs the suite in a directory, and the suite's schedule.
func findDriver(ctx context.Context, server *pgserver.Server, suiteDirectory string) (driverPath, schedulePath string, err error) {
	makefile, err := server.RunProgram(ctx, "pg_config", "--pgxs")
	if err != nil {
		return "", "", err
	}
	for schedule, driver := range map[string]string{"parallel_schedule": "regress/pg_regress", "isolation_schedule": "isolation/pg_isolation_regress"} {
		schedulePath = filepath.Join(suiteDirectory, schedule)
		if _, err := os.Stat(schedulePath); err == nil {
			return filepath.Join(strings.TrimSpace(makefile), "../../test", driver), schedulePath, nil
		}
	}
	return "", "", fmt.Errorf("%s has neither parallel_schedule nor isolation_schedule", suiteDirectory)
}

// runSuite returns the number of tests that ran, and of those whose output was not the expected one.
func runSuite(ctx context.Context, server *pgserver.Server, suiteDirectory string) (testCount, differentCount int, err error) {
	if suiteDirectory, err = filepath.Abs(suiteDirectory); err != nil {
		return 0, 0, err
	}
	driverPath, schedulePath, err := findDriver(ctx, server, suiteDirectory)
	if err != nil {
		return 0, 0, err
	}
	// The server writes files there too, and removes the directory when it is closed.
	outputDirectory := filepath.Join(filepath.Dir(server.LogPath), "suite")
	if err := errors.Join(pgserver.MakeDirectory(outputDirectory), pgserver.MakeDirectory(filepath.Join(outputDirectory, "results"))); err != nil {
		return 0, 0, err
	}
	command := exec.CommandContext(ctx, driverPath, "--use-existing", "--dbname", databaseName, "--user", "postgres",
		"--host", server.Host, "--port", strconv.Itoa(server.Port), "--bindir", server.BinaryDirectory,
		"--inputdir", suiteDirectory, "--dlpath", suiteDirectory, "--schedule", schedulePath, "--outputdir", outputDirectory)
	command.Dir = suiteDirectory
	output, err := command.CombinedOutput()
	summary := summaryPattern.FindStringSubmatch(string(output))
	if summary == nil {
		return 0, 0, errors.Join(fmt.Errorf("%s did not finish its schedule:\n%s", driverPath, output), err)
	}
	differentCount, _ = strconv.Atoi(summary[1]) // empty if all tests passed
	testCount, err = strconv.Atoi(summary[2])
	return testCount, differentCount, err
}
