package hosts

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/publisher"
)

// newTestMonitor returns a monitor of three hosts. It opens no connection, because the tests do not call Run.
func newTestMonitor(t *testing.T) *Monitor {
	t.Helper()
	monitor, err := NewMonitor(Options{DSN: "host=127.0.0.1,127.0.0.1,127.0.0.1 port=1,2,3 sslmode=disable"})
	if err != nil {
		t.Fatal(err)
	}
	return monitor
}

func recordStatus(monitor *Monitor, hostIndex int, status publisher.HostStatus) Primary {
	observed := Primary{Host: monitor.watchers[hostIndex].host, Status: status, ObservedAt: time.Now()}
	monitor.watchers[hostIndex].recordObservation(observed)
	return observed
}

func TestHighestTimelineIsThePrimary(t *testing.T) {
	monitor := newTestMonitor(t)
	recordStatus(monitor, 1, publisher.HostStatus{})
	recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 1})
	if _, err := monitor.GetPrimary(); !errors.Is(err, ErrNotContacted) {
		t.Errorf("before the first poll of every host: error %v", err)
	}
	recordStatus(monitor, 0, publisher.HostStatus{})
	recordStatus(monitor, 2, publisher.HostStatus{})
	if _, err := monitor.GetPrimary(); err == nil || !strings.Contains(err.Error(), "is a standby") {
		t.Errorf("without a primary: error %v", err)
	}
	former := recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 1})
	if err := monitor.CheckPrimary(former); err != nil {
		t.Errorf("before the promotion: %v", err)
	}
	promoted := recordStatus(monitor, 1, publisher.HostStatus{IsPrimary: true, Timeline: 2})
	recordStatus(monitor, 0, former.Status)
	if actual, err := monitor.GetPrimary(); err != nil || actual.Host != promoted.Host {
		t.Errorf("expected %s, actual %s, error %v", promoted.Host, actual.Host, err)
	}
	if err := monitor.CheckPrimary(former); !errors.Is(err, errPrimaryChanged) {
		t.Errorf("after the promotion: error %v", err)
	}
}

func TestEpochPrecedesTimeline(t *testing.T) {
	monitor := newTestMonitor(t)
	recordStatus(monitor, 2, publisher.HostStatus{})
	abandoned := recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 2})
	chosen := recordStatus(monitor, 1, publisher.HostStatus{IsPrimary: true, Epoch: 1, Timeline: 1})
	recordStatus(monitor, 0, abandoned.Status)
	if actual, err := monitor.GetPrimary(); err != nil || actual.Host != chosen.Host {
		t.Errorf("expected %s, actual %s, error %v", chosen.Host, actual.Host, err)
	}
}

func TestRestartOutdatesAnObservation(t *testing.T) {
	monitor := newTestMonitor(t)
	beforeRestart := recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 1, StartTime: 1})
	recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 1, StartTime: 2})
	if err := monitor.CheckPrimary(beforeRestart); !errors.Is(err, errPrimaryChanged) {
		t.Errorf("error %v", err)
	}
}

func TestFormerPrimaryIsReportedOnlyWithoutItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := newTestMonitor(t)
		expected := &FormerPrimaryError{Primary{Status: publisher.HostStatus{Timeline: 2}}}
		monitor.watchers[0].err = expected
		monitor.watchers[1].err = &FormerPrimaryError{Primary{Status: publisher.HostStatus{Timeline: 1}}}
		if actual := monitor.FindFormerPrimary(); actual != nil {
			t.Errorf("before the timeout: %v", actual)
		}
		time.Sleep(primaryAbsenceTimeout)
		if actual := monitor.FindFormerPrimary(); actual != expected {
			t.Errorf("after the timeout: expected %v, actual %v", expected, actual)
		}
		recordStatus(monitor, 2, publisher.HostStatus{IsPrimary: true, Timeline: 3})
		time.Sleep(primaryAbsenceTimeout)
		if actual := monitor.FindFormerPrimary(); actual != nil {
			t.Errorf("with a reachable successor: %v", actual)
		}
	})
}

func TestUnobservedStandbyHasTheLowestRedoLSN(t *testing.T) {
	monitor := newTestMonitor(t)
	primary := recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 1, RedoLSN: 10})
	recordStatus(monitor, 1, publisher.HostStatus{RedoLSN: 20})
	if actual := monitor.GetStandbyRedoLSN(primary); actual != 0 {
		t.Errorf("with an unobserved standby: expected 0, actual %d", actual)
	}
	recordStatus(monitor, 2, publisher.HostStatus{RedoLSN: 30})
	if actual := monitor.GetStandbyRedoLSN(primary); actual != 20 {
		t.Errorf("expected 20, actual %d", actual)
	}
}

func TestMissingOrReplacedDatabaseOutdatesAnObservation(t *testing.T) {
	monitor := newTestMonitor(t)
	primary := recordStatus(monitor, 0, publisher.HostStatus{IsPrimary: true, Timeline: 1})
	recordStatus(monitor, 1, publisher.HostStatus{})
	recordStatus(monitor, 2, publisher.HostStatus{})
	for cause, isOutdated := range map[error]bool{
		&pgconn.PgError{Code: codeMissingDatabase}: true, refusedHostError{errors.New("another database OID")}: true, errors.New("timeout"): false,
	} {
		monitor.watchers[0].err = cause
		if err := monitor.CheckPrimary(primary); (err != nil) != isOutdated {
			t.Errorf("after the poll error %q: error %v", cause, err)
		}
	}
}
