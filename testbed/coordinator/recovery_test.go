package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/process"
)

// copyDataDirectory returns a copy of the decision log as it is now.
func (c *cluster) copyDataDirectory() string {
	c.t.Helper()
	directory := filepath.Join(c.t.TempDir(), "copy")
	if err := os.CopyFS(directory, os.DirFS(c.options.DataDirectory)); err != nil {
		c.t.Fatal(err)
	}
	return directory
}

// commitOnlyOn leaves three payments committed on one participant and prepared on the other, without a coordinator.
func (c *cluster) commitOnlyOn(coordinator *process.Process, committed, prepared string) {
	c.servers[prepared].Kill()
	c.requestStop(coordinator)
	c.waitForPrepared(committed, 0)
	coordinator.Kill()
	c.restartServer(prepared)
}

func (c *cluster) requireRefusedRecovery(options Options, expected string) {
	c.t.Helper()
	options.IsRecoveryOnly = true
	if err := Run(c.t.Context(), options, slog.Default()); !errors.Is(err, errSetup) || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("expected a refusal that names %s, actual %v", expected, err)
	}
}

func TestRecoveryWithOtherLedgerKeepsCommits(t *testing.T) {
	c := startCluster(t)
	c.commitOnlyOn(c.startInDoubt(3), ParticipantPublisher, ParticipantLedger)
	mistaken := c.options
	mistaken.LedgerDSN = c.servers[ParticipantPublisher].GetDSN("template1")
	c.requireRefusedRecovery(mistaken, "--ledger")
	c.runRecovery()
	c.checkPaymentCount(3)
}

func TestOutdatedDecisionLogFollowsTheOtherParticipant(t *testing.T) {
	for committed, prepared := range map[string]string{ParticipantPublisher: ParticipantLedger, ParticipantLedger: ParticipantPublisher} {
		t.Run(committed, func(t *testing.T) {
			c := startCluster(t)
			coordinator := c.startInDoubt(3)
			c.options.DataDirectory = c.copyDataDirectory()
			c.commitOnlyOn(coordinator, committed, prepared)
			c.runRecovery()
			c.checkPaymentCount(3)
		})
	}
}

func TestCoordinatorOnCopiedLogSupersedesTheFirst(t *testing.T) {
	c := startCluster(t)
	first := c.startInDoubt(3)
	c.options.DataDirectory = c.copyDataDirectory()
	c.runRecovery()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	exitCode, err := first.Wait(ctx)
	if output := process.ReadLogTail(c.logPath, pgserver.LogTailLength); exitCode != 1 || !strings.Contains(output, "another coordinator has started") {
		t.Fatalf("expected the first coordinator to exit with 1, actual %d, error %v, log:\n%s", exitCode, err, output)
	}
	for participant, table := range map[string]string{ParticipantPublisher: "payments", ParticipantLedger: "ledger_entries"} {
		if rows := c.queryTexts(participant, "SELECT payment_id::text FROM "+table+" UNION SELECT gid FROM pg_prepared_xacts"); len(rows) > 0 {
			t.Errorf("expected all payments to be rolled back on the %s, actual %v", participant, rows)
		}
	}
}

func TestManualRollbackIsNoAcknowledgment(t *testing.T) {
	c := startCluster(t)
	coordinator := c.startInDoubt(1)
	key := c.listEvents(OperationPrepare, OutcomeAcknowledged)[0]
	for participant := range c.servers {
		c.execute(participant, "ROLLBACK PREPARED "+pg.QuoteLiteral(key+":"+participant))
	}
	c.requestStop(coordinator)
	if exitCode, err := coordinator.Wait(t.Context()); exitCode != 1 {
		t.Errorf("expected exit code 1, actual %d, error %v", exitCode, err)
	}
	c.requireRefusedRecovery(c.options, "an empty one")
	c.options.DataDirectory = t.TempDir()
	c.runRecovery()
}

func TestRecoveryEndsPaymentsOfAnEarlierName(t *testing.T) {
	c := startCluster(t)
	c.startInDoubt(3).Kill()
	c.options.Name = "other"
	c.runRecovery()
	c.checkPaymentCount(0)
}

func TestForeignPaymentDoesNotPreventRecoveryOfOwn(t *testing.T) {
	c := startCluster(t)
	c.startInDoubt(3).Kill()
	for participant := range c.servers {
		c.execute(participant, "BEGIN; PREPARE TRANSACTION 'payments:a-b:1:"+participant+"'")
	}
	c.requireRefusedRecovery(c.options, "--data-directory")
	for participant := range c.servers {
		c.execute(participant, "ROLLBACK PREPARED 'payments:a-b:1:"+participant+"'")
	}
	c.checkPaymentCount(0)
}

func TestArchivedPaymentDoesNotKeepOthersPrepared(t *testing.T) {
	c := startCluster(t)
	c.commitOnlyOn(c.startInDoubt(3), ParticipantPublisher, ParticipantLedger)
	key := c.listEvents(OperationPrepare, OutcomeAcknowledged)[0]
	c.execute(ParticipantLedger, "COMMIT PREPARED "+pg.QuoteLiteral(key+":ledger"))
	c.execute(ParticipantPublisher, "DELETE FROM payments WHERE card_token = "+pg.QuoteLiteral(key))
	c.runRecovery()
	if keys := c.queryTexts(ParticipantLedger, "SELECT payment_key FROM ledger_entries"); len(keys) != 3 {
		t.Errorf("expected 3 payments on the ledger, actual %v", keys)
	}
}
