package coordinator

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pgfanout/internal/base/pg"
)

func TestVerdictsFollowAbortShare(t *testing.T) {
	c := startCluster(t)
	c.options.Count = 300
	c.options.AbortShare = 0.3
	c.options.VerdictDelayJitter = 20 * time.Millisecond
	c.waitForSuccess(c.startCoordinator())
	commitCount := c.checkAtomicity()
	rollbackCount := len(c.listEvents(OperationRollback, OutcomeAcknowledged)) / 2
	if commitCount+rollbackCount != 300 || rollbackCount < 60 || rollbackCount > 120 {
		t.Errorf("expected about 90 rollbacks among 300 verdicts, actual %d rollbacks and %d commits", rollbackCount, commitCount)
	}
}

func TestThousandsInDoubtHoldNoConnections(t *testing.T) {
	c := startCluster(t)
	coordinator := c.startInDoubt(2000)
	for name := range c.servers {
		c.waitForPrepared(name, 2000)
		backends := c.queryTexts(name, "SELECT state FROM pg_stat_activity WHERE application_name LIKE 'payments:%'")
		if len(backends) > 2*c.options.Concurrency {
			t.Errorf("the %s has %d connections", name, len(backends))
		}
	}
	c.requestStop(coordinator)
	c.waitForSuccess(coordinator)
	c.checkPaymentCount(2000)
}

func TestCoordinatorKilledBeforeDecisionRollsBackOnlyItsOwn(t *testing.T) {
	c := startCluster(t)
	c.execute(ParticipantLedger, "BEGIN; PREPARE TRANSACTION 'payments_2:a-b:1:ledger'")
	c.startInDoubt(20).Kill()

	withoutLog := c.options
	withoutLog.DataDirectory = t.TempDir()
	if err := Run(t.Context(), withoutLog, slog.Default()); !errors.Is(err, errSetup) || !strings.Contains(err.Error(), "--data-directory") {
		t.Errorf("expected a refusal to decide without the decision log, actual %v", err)
	}
	c.waitForPrepared(ParticipantPublisher, 20)

	c.runRecovery()
	c.checkPaymentCount(0)
	c.waitForPrepared(ParticipantLedger, 1)
}

func TestParticipantKilledBetweenPrepareAndVerdict(t *testing.T) {
	for killed, other := range map[string]string{ParticipantPublisher: ParticipantLedger, ParticipantLedger: ParticipantPublisher} {
		for name, isCoordinatorKilled := range map[string]bool{"alone": false, "with coordinator": true} {
			t.Run(killed+" "+name, func(t *testing.T) {
				c := startCluster(t)
				c.options.AbortShare = 0.3
				coordinator := c.startInDoubt(30)
				c.servers[killed].Kill()
				c.requestStop(coordinator)
				c.waitForPrepared(other, 0)
				if isCoordinatorKilled {
					coordinator.Kill()
					c.options.IsRecoveryOnly = true
					coordinator = c.startCoordinator()
				}
				c.restartServer(killed)
				c.waitForSuccess(coordinator)
				if commitCount := c.checkAtomicity(); commitCount == 0 || commitCount == 30 {
					t.Errorf("expected both verdicts among 30 payments, actual %d commits", commitCount)
				}
			})
		}
	}
}

func TestRefusedPrepareRollsBackOtherParticipant(t *testing.T) {
	c := startCluster(t)
	c.execute(ParticipantLedger, ledgerSetup+"; ALTER TABLE ledger_entries ADD UNIQUE (amount) DEFERRABLE INITIALLY DEFERRED;"+
		"INSERT INTO ledger_entries VALUES ('', 0, 0, 0, 10)")
	c.options.Count = 3
	c.waitForSuccess(c.startCoordinator())
	if refused := c.listEvents(OperationPrepare, OutcomeRefused); len(refused) != 3 {
		t.Errorf("expected 3 refusals, actual %v", refused)
	}
	c.execute(ParticipantLedger, "DELETE FROM ledger_entries WHERE payment_key = ''")
	c.checkPaymentCount(0)
}

func TestLatePrepareIsRolledBackWhileOthersWait(t *testing.T) {
	c := startCluster(t)
	coordinator := c.startInDoubt(2)
	gid := c.listEvents(OperationPrepare, OutcomeAcknowledged)[0] + "000:ledger"
	c.execute(ParticipantLedger, "BEGIN; PREPARE TRANSACTION "+pg.QuoteLiteral(gid))
	c.waitForPrepared(ParticipantLedger, 2)
	if err := Run(t.Context(), c.options, slog.Default()); err == nil || !strings.Contains(err.Error(), "another coordinator") {
		t.Errorf("expected the data directory to be locked, actual %v", err)
	}
	c.requestStop(coordinator)
	c.waitForSuccess(coordinator)
	c.checkPaymentCount(2)
}

func TestKillsUnderLoad(t *testing.T) {
	c := startCluster(t)
	c.options.Rate = 1000
	c.options.AbortShare = 0.2
	c.options.VerdictDelayJitter = 30 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 0))
	coordinator := c.startCoordinator()
	for round := range 12 {
		c.waitForEvents(OperationDecideCommit, len(c.listEvents(OperationDecideCommit, OutcomeAcknowledged))+1+random.IntN(40))
		if killed := []string{ParticipantPublisher, "", ParticipantLedger, ""}[round%4]; killed != "" {
			c.servers[killed].Kill()
			c.restartServer(killed)
		} else {
			coordinator.Kill()
			coordinator = c.startCoordinator()
		}
	}
	coordinator.Kill()
	c.runRecovery()
	c.checkAtomicity()
}

func TestInvalidSetupNamesTheFix(t *testing.T) {
	c := startCluster(t)
	for expected, change := range map[string]func(*Options){
		"--abort-share": func(options *Options) { options.AbortShare = 2 },
		"--name":        func(options *Options) { options.Name = "a:b" },
		"--ledger":      func(options *Options) { options.LedgerDSN = "password=secret port=none" },
		"seed.sql":      func(options *Options) { options.PublisherDSN = options.LedgerDSN },
	} {
		options := c.options
		change(&options)
		err := Run(t.Context(), options, slog.Default())
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("expected an error that names %s, actual %v", expected, err)
		}
	}
}

func TestDuplicateDescriptorDoesNotKeepDirectoryLocked(t *testing.T) {
	path := t.TempDir()
	for range 2 {
		directory, err := lockDirectory(path)
		if err != nil {
			t.Fatal(err)
		}
		duplicate, err := unix.FcntlInt(directory.Fd(), unix.F_DUPFD_CLOEXEC, 0) // as in a forked child
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(duplicate) })
		unlockDirectory(directory)
	}
}
