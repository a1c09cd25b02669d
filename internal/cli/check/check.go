// Package check examines the servers of a configuration for everything that would prevent or stop
// replication, and gives the fix for each finding. It changes no data and no setting.
package check

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/builtin"
	"pgfanout/internal/relay/datastore"
)

// Severity tells whether a finding needs action.
type Severity string

// The severities.
const (
	SeverityError   Severity = "error"   // replication cannot start, or will stop
	SeverityWarning Severity = "warning" // replication stops, or differs, in some circumstances
	SeverityOK      Severity = "ok"
)

// Finding is one result.
type Finding struct {
	Severity Severity `json:"severity"`
	Subject  string   `json:"subject"` // "publisher", "relay NAME", "subscription NAME" or "consumer NAME"
	Message  string   `json:"message"`
	Fix      string   `json:"fix"` // empty if Message includes it, or none is needed
}

// Options selects what to examine.
type Options struct {
	Subscriptions []*config.Subscription
	Consumers     []config.Consumer
	// WillCreateTables accepts missing tables, because the appliers run with --create-tables.
	WillCreateTables bool
}

type checker struct {
	Options
	config    *config.Config
	publisher *published.Publisher // nil until it is connected
	primary   server               // the publisher's server
	// subscribers holds the subscriptions examined so far.
	subscribers []*subscriber
	subject     string
	findings    []Finding
}

// Run returns the findings, ordered by subject. A server that cannot be examined is a finding.
func Run(ctx context.Context, cfg *config.Config, options Options) []Finding {
	c := &checker{Options: options, config: cfg}
	c.checkSubject("publisher", func() (string, error) { return c.checkPublisher(ctx) })
	for index := range cfg.Relays {
		relay := &cfg.Relays[index]
		c.checkSubject("relay "+relay.Name, func() (string, error) { return c.checkRelay(ctx, relay) })
	}
	c.checkReleases(ctx)
	if c.publisher == nil {
		return c.findings
	}
	defer c.publisher.Close(ctx)
	for _, subscription := range options.Subscriptions {
		c.checkSubject("subscription "+subscription.Name, func() (string, error) { return c.checkSubscription(ctx, subscription) })
	}
	for _, consumer := range options.Consumers {
		c.checkSubject("consumer "+consumer.Name, func() (string, error) { return c.checkConsumer(ctx, &consumer) })
	}
	return c.findings
}

// CountErrors returns the number of findings with SeverityError.
func CountErrors(findings []Finding) int {
	return len(slices.DeleteFunc(slices.Clone(findings), func(finding Finding) bool { return finding.Severity != SeverityError }))
}

// checkSubject runs the checks of one subject, and adds their summary unless they found an error.
func (c *checker) checkSubject(subject string, run func() (summary string, err error)) {
	c.subject = subject
	start := len(c.findings)
	summary, err := run()
	if err != nil {
		c.addFinding(SeverityError, err.Error(), "")
	}
	if CountErrors(c.findings[start:]) == 0 {
		c.addFinding(SeverityOK, summary, "")
	}
}

func (c *checker) addFinding(severity Severity, message, fix string) {
	c.findings = append(c.findings, Finding{Severity: severity, Subject: c.subject, Message: message, Fix: fix})
}

// addEncodedFinding is addFinding for text in the publisher's encoding.
func (c *checker) addEncodedFinding(severity Severity, message, fix string) {
	c.addFinding(severity, c.publisher.DecodeText(message), c.publisher.DecodeText(fix))
}

func (c *checker) checkPublisher(ctx context.Context) (summary string, err error) {
	conn, err := published.Connect(ctx, c.config)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	findings, err := publisher.Check(ctx, conn)
	if err != nil {
		return "", err
	}
	for _, finding := range findings {
		c.addFinding(SeverityError, finding.Problem, finding.Fix)
	}
	c.primary, err = readServer(ctx, conn)
	if err != nil {
		return "", err
	}
	if err := c.checkPhysicalSlots(ctx, conn); err != nil {
		return "", err
	}
	if err := c.checkArchive(ctx, conn); err != nil {
		return "", err
	}
	if err := c.checkReplicationAccess(ctx, conn); err != nil {
		return "", err
	}
	if err := c.checkOtherHosts(ctx, conn); err != nil {
		return "", err
	}
	if err := c.checkMajorUpgrade(ctx, conn); err != nil {
		return "", err
	}
	c.checkForeignSlots(ctx, conn)
	if err := c.checkWriteFences(ctx, conn); err != nil {
		return "", err
	}
	if err := builtin.CheckSubscriptions(ctx, c.config, conn); err != nil {
		c.addFinding(SeverityError, err.Error(), "")
	}
	c.publisher, err = published.OpenPublisher(ctx, c.config)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("PostgreSQL %d, database %s", c.primary.MajorVersion, c.primary.Database), c.checkCopyHosts(ctx)
}

// checkRelay examines the data directory of a relay that runs on this machine.
func (c *checker) checkRelay(ctx context.Context, relay *config.Relay) (summary string, err error) {
	if relay.Machine != "" || !config.IsLoopbackAddress(relay.Address) {
		return "listens at " + relay.Address + "; its data_directory is not examined from here", nil
	}
	if err := c.config.RequireDataDirectory(relay); err != nil {
		return "", err
	}
	directory := relay.DataDirectory
	info, err := os.Stat(directory)
	for errors.Is(err, fs.ErrNotExist) {
		directory = filepath.Dir(directory)
		info, err = os.Stat(directory)
	}
	if err != nil || !info.IsDir() || unix.Access(directory, unix.W_OK) != nil {
		c.addFinding(SeverityError, fmt.Sprintf("this user cannot write to the directory %s", directory),
			fmt.Sprintf("run check as the relay's user, or create %s with that user as its owner", relay.DataDirectory))
		return "", nil
	}
	return "stores its change log in " + relay.DataDirectory, errors.Join(datastore.CheckOwnership(vfs.OS, relay.DataDirectory), c.checkRestoreCommand(ctx, relay))
}
