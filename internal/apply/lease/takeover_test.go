package lease_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgfanout/internal/protocol"
	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/proxy"
	"pgfanout/testbed/topology"
)

// stableDuration exceeds every delay after which a standby takes over. Only a duration can show that none does.
const stableDuration = protocol.MaxApplierSilence + 2*time.Second

type fixture struct {
	*topology.Topology
	t          *testing.T
	subscriber *topology.Subscriber
	rowCount   int
}

// machine is an applier with its own links to the subscriber and the relay.
type machine struct {
	*topology.Daemon
	subscriberLink, relayLink *proxy.Proxy
	metricsAddress            string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	top := topology.CreateForTest(t, topology.Options{
		Schema:        "CREATE TABLE orders (id int PRIMARY KEY)",
		PublisherSQL:  "CREATE PUBLICATION depot FOR TABLE orders",
		Subscriptions: []topology.Subscription{{Name: "depot", Publications: []string{"depot"}}},
	})
	topology.RequireNoError(t, top.Relays[0].Start())
	return &fixture{Topology: top, t: t, subscriber: top.Subscribers[0]}
}

func (f *fixture) startProxy(address string) *proxy.Proxy {
	link, err := proxy.Start(address)
	topology.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = link.Close() })
	return link
}

// startMachine starts an applier that writes server. A dsn, unless it is empty, replaces the link to that server.
func (f *fixture) startMachine(name string, server *pgserver.Server, dsn string, flags ...string) *machine {
	m := &machine{subscriberLink: f.startProxy(server.GetAddress()), relayLink: f.startProxy(f.Relays[0].Address)}
	var err error
	m.metricsAddress, err = f.ReserveAddress()
	topology.RequireNoError(f.t, err)
	if dsn == "" {
		dsn = fmt.Sprintf("%s host=127.0.0.1 port=%d", f.subscriber.GetDSN(), m.subscriberLink.GetPort())
	}
	relay, subscriber := *f.Relays[0], *f.subscriber
	relay.Address = m.relayLink.GetAddress()
	subscriber.Keys = topology.Keys{"dsn": dsn, "metrics_address": m.metricsAddress}
	view := &topology.Topology{Publisher: f.Publisher, Relays: []*topology.Relay{&relay}, Subscribers: []*topology.Subscriber{&subscriber}}
	path := filepath.Join(f.Directory, name+".toml")
	topology.RequireNoError(f.t, view.WriteConfigTo(path))
	m.Daemon = f.AddDaemon(name, f.Binary, append([]string{"apply", "depot", "-c", path}, flags...)...)
	topology.RequireNoError(f.t, m.Start())
	return m
}

// startPair returns an active applier and its standby.
func (f *fixture) startPair(dsn string, activeFlags ...string) (active, standby *machine) {
	active = f.startMachine("first", f.subscriber.Server, dsn, activeFlags...)
	f.requireFlow()
	standby = f.startMachine("second", f.subscriber.Server, dsn, "--standby")
	f.requireAppliers("active on", "standby on")
	return active, standby
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	topology.RequireNoError(f.t, topology.WaitUntil(f.t.Context(), func(context.Context) error { return check() }))
}

// requireAppliers waits until the output of status has all texts.
func (f *fixture) requireAppliers(texts ...string) {
	f.t.Helper()
	f.waitUntil(func() error {
		result, err := f.RunCommand(f.t.Context(), "status")
		for _, text := range texts {
			if err == nil && !strings.Contains(result.Stdout, text) {
				err = fmt.Errorf("expected %q in the output of status:\n%s", text, result.Stdout)
			}
		}
		return err
	})
}

func (f *fixture) requireFlow() {
	f.t.Helper()
	f.rowCount++
	f.Publisher.MustExec(f.t, "INSERT INTO orders VALUES ($1)", f.rowCount)
	f.RequireConverged(f.t)
}

func (f *fixture) requireRole(m *machine, expectedState string) {
	f.t.Helper()
	f.waitUntil(func() error {
		response, err := http.Get("http://" + m.metricsAddress + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		isReady := expectedState != "standby_disconnected"
		if actual := strings.TrimSpace(string(body)); err == nil && (actual != expectedState || isReady != (response.StatusCode == http.StatusOK)) {
			err = fmt.Errorf("state of %s: expected %s, actual %s with status %d", m.Name, expectedState, actual, response.StatusCode)
		}
		return err
	})
}

func (f *fixture) requireTakeoverCount(m *machine, expected int) {
	f.t.Helper()
	if actual := m.CountTakeovers(); actual != expected || !m.IsRunning() {
		f.t.Fatalf("takeovers of %s: expected %d, actual %d:\n%s", m.Name, expected, actual, m.ReadLogTail())
	}
}

func TestStandbyReplacesFailedApplier(t *testing.T) {
	t.Parallel()
	type fault struct{ start, end func(*machine) }
	for name, current := range map[string]fault{
		"kill":  {func(m *machine) { m.Kill() }, nil},
		"pause": {func(m *machine) { m.Pause() }, func(m *machine) { m.Resume() }},
		"partition from the subscriber": {
			func(m *machine) { m.subscriberLink.Silence(proxy.BothDirections) }, func(m *machine) { m.subscriberLink.Heal() },
		},
		"partition from the relay": {func(m *machine) { m.relayLink.Silence(proxy.BothDirections) }, func(m *machine) { m.relayLink.Heal() }},
	} {
		for _, flag := range []string{"--standby=false", "--standby=true"} {
			t.Run(name+" "+flag, func(t *testing.T) {
				f := newFixture(t)
				active, standby := f.startPair("", flag)
				f.Publisher.MustExec(t, "BEGIN; INSERT INTO orders VALUES (0); PREPARE TRANSACTION 'payment'")
				f.subscriber.RequirePreparedGIDs(t, "payment")
				f.requireTakeoverCount(standby, 0)
				start := time.Now()
				current.start(active)
				f.Publisher.MustExec(t, "COMMIT PREPARED 'payment'")
				f.subscriber.RequirePreparedGIDs(t)
				t.Logf("the verdict arrived after %s", time.Since(start))
				f.requireFlow()
				f.requireRole(standby, "streaming")
				if current.end == nil {
					return
				}
				current.end(active)
				if flag == "--standby=false" {
					if exitCode, err := active.Wait(t.Context()); exitCode != 4 || err != nil {
						t.Fatalf("exit code of the superseded applier: expected 4, actual %d (%v)", exitCode, err)
					}
					return
				}
				f.requireRole(active, "standby")
				f.requireTakeoverCount(standby, 1)
				standby.Kill()
				f.requireFlow()
				f.requireTakeoverCount(active, 2)
			})
		}
	}
}

func TestStandbyWaitsDuringConflictAndOutages(t *testing.T) {
	f := newFixture(t)
	active, standby := f.startPair("")
	f.subscriber.MustExec(t, "INSERT INTO orders VALUES (-1)")
	f.Publisher.MustExec(t, "INSERT INTO orders VALUES (-1)")
	f.RequireState(t, "depot", "conflict")
	time.Sleep(stableDuration)
	f.subscriber.MustExec(t, "DELETE FROM orders WHERE id = -1")
	f.requireFlow()
	f.Relays[0].Kill()
	f.requireRole(standby, "standby_disconnected")
	time.Sleep(stableDuration)
	topology.RequireNoError(t, f.Relays[0].Start())
	f.requireFlow()
	f.requireRole(active, "streaming")
	f.requireTakeoverCount(standby, 0)

	standby.subscriberLink.Reject()
	f.requireAppliers("cannot take over", "no standby is ready")
}

func TestApplierWithoutFlagReplacesActiveStandby(t *testing.T) {
	f := newFixture(t)
	first, second := f.startPair("", "--standby")
	third := f.startMachine("third", f.subscriber.Server, "")
	f.requireRole(first, "standby")
	time.Sleep(stableDuration)
	f.requireFlow()
	f.requireTakeoverCount(first, 1)
	f.requireTakeoverCount(second, 0)
	f.requireTakeoverCount(third, 0)
}

func (f *fixture) startSubscriberStandby() *pgserver.Server {
	server, err := f.subscriber.Server.StartStandby(f.t.Context(), "standby", pgserver.Options{})
	topology.RequireNoError(f.t, err)
	server.CloseAfterTest(f.t)
	return server
}

func (f *fixture) formatDSN(first, second *pgserver.Server) string {
	return fmt.Sprintf("%s host=%s,%s port=%d,%d", f.subscriber.GetDSN(), first.Host, second.Host, first.Port, second.Port)
}

func TestStandbyFollowsSubscriberFailover(t *testing.T) {
	f := newFixture(t)
	primary, successor := f.subscriber.Server, f.startSubscriberStandby()
	active, standby := f.startPair(f.formatDSN(primary, successor), "--standby")
	f.requireFlow()
	active.Kill()
	topology.RequireNoError(t, primary.Stop(t.Context()))
	topology.RequireNoError(t, successor.Promote(t.Context()))
	f.subscriber.Server = successor
	f.requireFlow()
	f.requireTakeoverCount(standby, 1)
}

// Both servers store the active applier's epoch, and the former primary closes no connection.
func TestLeaseLeavesRunningFormerPrimary(t *testing.T) {
	f := newFixture(t)
	successor := f.startSubscriberStandby()
	dsn := f.formatDSN(f.subscriber.Server, successor)
	active, earlier := f.startPair(dsn, "--standby")
	topology.RequireNoError(t, successor.Promote(t.Context()))
	f.subscriber.Server = successor
	f.Publisher.MustExec(t, "INSERT INTO orders VALUES (0)")
	f.waitUntil(func() error { return f.CompareSlices(t.Context()) })
	later := f.startMachine("third", successor, dsn, "--standby")
	time.Sleep(stableDuration)
	f.requireTakeoverCount(active, 1)
	f.requireTakeoverCount(earlier, 0)
	f.requireTakeoverCount(later, 0)
}

func TestLostSlotCausesNoTakeover(t *testing.T) {
	f := newFixture(t)
	active, standby := f.startPair("", "--standby")
	f.MustRunCommand(t, "drop", "depot")
	f.RequireState(t, "depot", "lost")
	time.Sleep(stableDuration)
	f.MustRunCommand(t, "resync", "depot")
	f.requireFlow()
	f.requireTakeoverCount(active, 1)
	f.requireTakeoverCount(standby, 0)
}

func TestStandbyIsNotReadyBeforeItReachesSubscriber(t *testing.T) {
	f := newFixture(t)
	f.startMachine("first", f.subscriber.Server, "")
	f.requireFlow()
	link := f.startProxy(f.subscriber.Server.GetAddress())
	link.Silence(proxy.BothDirections)
	f.startMachine("second", f.subscriber.Server, fmt.Sprintf("%s port=%d connect_timeout=600", f.subscriber.GetDSN(), link.GetPort()), "--standby")
	f.requireAppliers("cannot take over", "no standby is ready")
}

// Each server has its own locks, so the lock alone would let both appliers take over in turn.
func TestAppliersOfDifferentServersDoNotAlternate(t *testing.T) {
	f := newFixture(t)
	first := f.startMachine("first", f.subscriber.Server, "", "--standby")
	f.requireFlow()
	successor := f.startSubscriberStandby()
	topology.RequireNoError(t, successor.Promote(t.Context()))
	second := f.startMachine("second", successor, "", "--standby")
	f.requireRole(second, "streaming")
	f.requireRole(first, "standby")
	time.Sleep(stableDuration)
	f.requireTakeoverCount(first, 1)
	f.requireTakeoverCount(second, 1)
}
