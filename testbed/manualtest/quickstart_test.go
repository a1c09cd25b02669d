package manualtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/apply"
	"pgfanout/internal/apply/connection"
	"pgfanout/internal/config"
	"pgfanout/internal/decode"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

// installFromArchive builds and extracts a release archive, and returns the path of its binary.
func installFromArchive(t *testing.T) string {
	directory := t.TempDir()
	const script = `archive=$("$0/scripts/dist.sh" "$1") && cd "$1" && sha256sum -c ./*.sha256 && tar -xzf "$archive" --strip-components=1`
	if output, err := exec.CommandContext(t.Context(), "bash", "-c", script, repositoryRoot, directory).CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, name := range []string{"LICENSE", "docs/runbook.md", "deploy/systemd/pgfanout.service", "completions/pgfanout.bash"} {
		_, err := os.Stat(filepath.Join(directory, name))
		topology.RequireNoError(t, err)
	}
	return filepath.Join(directory, "pgfanout")
}

func TestQuickStartFromTheArchive(t *testing.T) {
	t.Parallel()
	defaults := pgserver.Options{Settings: map[string]string{
		"wal_level": "replica", "max_slot_wal_keep_size": "-1", "max_prepared_transactions": "0", "max_connections": "100",
	}}
	top := topology.CreateForTest(t, topology.Options{
		PublisherOptions: defaults, SubscriberOptions: defaults,
		Subscriptions: []topology.Subscription{{Name: "everything"}, {Name: "branch"}},
	})
	binary := installFromArchive(t)
	s := newShell(t, top, t.TempDir(), binary)
	s.environment = append(s.environment, "BRANCH="+top.Subscribers[1].GetDSN())
	s.runConsoleBlock = func() { topology.RequireNoError(t, top.Publisher.Server.Restart(t.Context())) }
	var up *topology.Daemon
	s.runScript = func(script string) {
		script, arguments, startsUp := strings.Cut(script, "pgfanout up ")
		s.requireSuccess(strings.ReplaceAll(script, "pgfanout init", "pgfanout init --relay-address "+top.Relays[0].Address))
		if startsUp {
			up = top.AddDaemon("up", binary, append(strings.Fields("up "+arguments), "-c", filepath.Join(s.directory, "pgfanout.toml"))...)
			topology.RequireNoError(t, up.Start())
		}
	}
	s.runSection("README.md", "Replicate a database")
	s.runSection("docs/quick-start.md", "Add a subscriber with a row filter")
	s.requireOutput("everything public.pgbench_accounts: equal, 100000 rows", "public.pgbench_history: equal", "branch public.pgbench_accounts: equal, 1000 rows")
	for index, publication := range []string{"everything", "first_accounts"} {
		topology.RequireNoError(t, topology.CompareSlice(t.Context(), top.Publisher.GetDSN(), top.Subscribers[index].GetDSN(), []string{publication}))
	}
	s.runSection("docs/quick-start.md", "Remove a subscriber")
	topology.RequireNoError(t, up.Stop(t.Context()))
	if slots := top.Publisher.MustQueryText(t, "SELECT string_agg(name, ',') FROM pgfanout.slots"); slots != "everything" {
		t.Errorf("slots: expected everything, actual %s", slots)
	}
}

func TestInstallFromSource(t *testing.T) {
	t.Parallel()
	s := &shell{t: t, directory: repositoryRoot}
	directory := t.TempDir()
	s.runScript = func(script string) { s.requireSuccess(strings.ReplaceAll(script, "~/.local/bin", directory)) }
	s.runSection("README.md", "Install")
	s.requireOutput("pgfanout ")
}

func TestExampleConfigurationsLoad(t *testing.T) {
	for _, page := range []string{"docs/quick-start.md", "docs/configuration.md"} {
		for _, block := range readBlocks(t, page) {
			if block.language == "toml" {
				path := filepath.Join(t.TempDir(), "pgfanout.toml")
				topology.RequireNoError(t, os.WriteFile(path, []byte(block.text), 0o600))
				_, err := config.Load(path)
				topology.RequireNoError(t, err)
			}
		}
	}
}

func TestDocumentedRolesSuffice(t *testing.T) {
	t.Parallel()
	var grants []string
	for _, block := range readBlocks(t, "docs/configuration.md") {
		if block.section == "Roles" {
			grants = append(grants, block.text)
		}
	}
	options := newRunbookOptions()
	options.Schema += `; CREATE ROLE app; CREATE DOMAIN amount AS int; CREATE TABLE invoices (id int PRIMARY KEY, amount amount);
		ALTER DOMAIN amount OWNER TO app; ALTER TABLE invoices OWNER TO app`
	options.PublisherSQL += ", invoices; INSERT INTO invoices VALUES (1, 1)"
	top := topology.CreateForTest(t, options)
	top.Publisher.MustExec(t, grants[0])
	top.Subscribers[0].MustExec(t, grants[1])
	top.Keys = topology.Keys{"publisher": topology.Keys{"dsn": top.Publisher.GetDSN() + " user=pgfanout"}}
	top.Subscribers[0].Keys = topology.Keys{"dsn": top.Subscribers[0].GetDSN() + " user=pgfanout"}
	topology.RequireNoError(t, top.WriteConfig())
	top.MustRunCommand(t, "check")
	topology.RequireNoError(t, top.StartDaemons(t.Context()))
	top.Publisher.MustExec(t, "BEGIN; UPDATE orders SET note = 'paid'; UPDATE invoices SET amount = 2; PREPARE TRANSACTION 'payment'")
	top.Subscribers[0].RequirePreparedGIDs(t, "payment")
	top.MustRunCommand(t, "resync", "warehouse")
	top.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
	top.MustRunCommand(t, "verify")
	top.RequireConverged(t)
}

// listAnchors returns the anchors that GitHub derives from the headings of a page.
func listAnchors(page string) (anchors []string) {
	punctuationPattern := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.+)$`).FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolve(t *testing.T) {
	linkPattern := regexp.MustCompile(`\]\(([^):#]+)(?:#([^)]+))?\)`)
	pages, err := filepath.Glob(filepath.Join(repositoryRoot, "docs/*.md"))
	topology.RequireNoError(t, err)
	for _, path := range append(pages, filepath.Join(repositoryRoot, "README.md"), filepath.Join(repositoryRoot, "CHANGELOG.md")) {
		page := strings.TrimPrefix(path, repositoryRoot+"/")
		for _, link := range linkPattern.FindAllStringSubmatch(readPage(t, page), -1) {
			target := filepath.Join(filepath.Dir(page), link[1])
			if _, err := os.Stat(filepath.Join(repositoryRoot, target)); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if link[2] != "" && !slices.Contains(listAnchors(readPage(t, target)), link[2]) {
				t.Errorf("%s: %s has no heading %s", page, target, link[2])
			}
		}
	}
}

func TestDocumentedDefaults(t *testing.T) {
	page := readPage(t, "docs/configuration.md")
	for _, expected := range []string{
		fmt.Sprintf("| `max_slot_lag` | `%q` |", config.DefaultMaxSlotLag),
		fmt.Sprintf("| `buffer_size` | `%q` |", config.ByteSize(decode.DefaultBufferSize)),
		fmt.Sprintf("| `max_connections` | `%d` |", connection.DefaultMaxConnections),
		fmt.Sprintf("The applier uses up to %d more", apply.ExtraConnectionCount),
	} {
		if !strings.Contains(page, expected) {
			t.Errorf("expected %s in docs/configuration.md", expected)
		}
	}
}
