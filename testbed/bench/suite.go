package bench

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"pgfanout/testbed/load"
	"pgfanout/testbed/workload"
)

// commitPreparedScript commits the transactions that a case's scripts leave prepared.
const commitPreparedScript = `SELECT format('COMMIT PREPARED %L', gid) FROM pg_prepared_xacts
WHERE database = current_database() ORDER BY prepared \gexec`

// newSuiteScenarios returns a catch-up scenario for each case, in a group with the suite's name.
func newSuiteScenarios(suiteName string, cases []*workload.Case) []scenario {
	var result []scenario
	for _, c := range cases {
		settings := map[string]string{}
		for name, value := range c.Settings {
			settings[name] = fmt.Sprint(value)
		}
		result = append(result, newCatchUpScenario(c.Name, suiteName, catchUp{
			layout:           layout{suiteCase: c, subscriberCount: 1, serverProfile: serverProfile{publisherSettings: settings, subscriberSettings: settings}},
			title:            "Catch-up, " + c.Name,
			transactionCount: c.TransactionCount,
			targetRatio:      1,
			suiteName:        suiteName,
		}))
	}
	return result
}

// listScenarios returns the fixed scenarios, and those of the embedded suites and of the given ones.
func listScenarios(suiteDirectories []string) ([]scenario, error) {
	result := append([]scenario(nil), fixedScenarios...)
	for _, name := range workload.ListSuiteNames() {
		cases, err := workload.LoadEmbeddedSuite(name)
		if err != nil {
			return nil, fmt.Errorf("suite %s: %w", name, err)
		}
		result = append(result, newSuiteScenarios(name, cases)...)
	}
	for _, directory := range suiteDirectories {
		cases, err := workload.LoadSuite(os.DirFS(directory))
		if err != nil {
			return nil, fmt.Errorf("suite %s: %w", directory, err)
		}
		result = append(result, newSuiteScenarios(filepath.Base(directory), cases)...)
	}
	return result, nil
}

func (d *deployment) getCaseDirectory() string { return filepath.Join(d.Directory, "workload") }

// createCase copies the case's files for psql and pgbench, and creates the publisher's objects.
func (d *deployment) createCase(ctx context.Context) error {
	if err := os.CopyFS(d.getCaseDirectory(), d.suiteCase.Files); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(d.getCaseDirectory(), "commit_prepared.sql"), []byte(commitPreparedScript), 0o644); err != nil {
		return err
	}
	return d.runCaseFiles(ctx, d.Publisher.GetDSN(), "schema.sql", "seed.sql", "publications.sql")
}

func (d *deployment) createCaseSubscriber(ctx context.Context, dsn string) error {
	fileNames := []string{"schema.sql"}
	if _, err := fs.Stat(d.suiteCase.Files, "subscriber.sql"); err == nil {
		fileNames = append(fileNames, "subscriber.sql")
	}
	return d.runCaseFiles(ctx, dsn, fileNames...)
}

func (d *deployment) runCaseFiles(ctx context.Context, dsn string, fileNames ...string) error {
	arguments := []string{"--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", fmt.Sprint("--set=size=", d.suiteCase.Size)}
	for _, name := range fileNames {
		arguments = append(arguments, "--file="+name)
	}
	return d.runClient(ctx, "psql", append(arguments, dsn))
}

// runPgbench runs the case's scripts within the given limits, and commits what they leave prepared.
func (d *deployment) runPgbench(ctx context.Context, limits ...string) error {
	c := d.suiteCase
	arguments := append([]string{
		"--no-vacuum", "--max-tries=20", "--define=counter=0", fmt.Sprint("--define=size=", c.Size),
		fmt.Sprint("--client=", c.ClientCount), fmt.Sprint("--jobs=", min(c.ClientCount, 8)),
	}, limits...)
	for _, script := range c.Scripts {
		arguments = append(arguments, "--file="+script)
	}
	if err := d.runClient(ctx, "pgbench", append(arguments, d.Publisher.GetDSN())); err != nil {
		return err
	}
	return d.runCaseFiles(ctx, d.Publisher.GetDSN(), "commit_prepared.sql")
}

// commitCaseTransactions returns the number of transactions, which is a multiple of the clients'.
func (d *deployment) commitCaseTransactions(ctx context.Context, transactionCount int64) (int64, error) {
	clientCount := int64(d.suiteCase.ClientCount)
	countPerClient := cmp.Or(transactionCount/clientCount, 1)
	return countPerClient * clientCount, d.runPgbench(ctx, fmt.Sprint("--transactions=", countPerClient))
}

// runClient runs a client program with asynchronous commits, because it is never timed.
func (d *deployment) runClient(ctx context.Context, program string, arguments []string) error {
	command := exec.CommandContext(ctx, filepath.Join(d.Publisher.Server.BinaryDirectory, program), arguments...)
	command.Dir = d.getCaseDirectory()
	command.Env = append(os.Environ(), "PGAPPNAME="+load.ApplicationName, "PGOPTIONS=-c synchronous_commit=off")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s: %w\n%s", program, err, output)
	}
	return nil
}
