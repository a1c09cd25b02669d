package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
)

// reloadDelay exceeds the time after which a running relay uses a changed configuration file.
const reloadDelay = 2 * time.Second

// withStandbyWait calls run while wait_for_standbys has value.
func (a *actor) withStandbyWait(value string, run func() error) error {
	setValue := func(value string) error {
		for _, view := range a.views {
			view.Keys["publisher"].(topology.Keys)["wait_for_standbys"] = value
		}
		return a.writeConfigs()
	}
	if err := errors.Join(setValue(value), task.Sleep(a.ctx, reloadDelay)); err != nil {
		return err
	}
	return errors.Join(run(), setValue(""))
}

// failOverToLaggingStandby promotes an asynchronous standby that lacks acknowledged commits, and permits no loss of a slot.
func (a *actor) failOverToLaggingStandby() error {
	hosts := a.publisherHosts
	value := choose(a, []string{"", "ANY 1 (*)"})
	a.logf("  wait_for_standbys = %q", value)
	return a.withStandbyWait(value, func() error {
		return a.recordErasure(func() error {
			// The default does not wait for a standby that a relay has not reached.
			for _, relay := range a.Relays {
				defer a.lockTarget(relay.Name + " to publisher")()
				defer a.lockTarget(relay.Name)()
			}
			if err := a.waitUntil(a.ctx, a.requireStandbyWait); err != nil {
				return err
			}
			hosts.getStandby().Kill()
			if err := hosts.setSynchronousStandby(a.ctx, ""); err != nil {
				return err
			}
			// This commit shows that the primary acknowledges WAL that the standby lacks.
			if err := a.Publisher.Exec(a.ctx, "SELECT pg_logical_emit_message(true, 'faults', '')"); err != nil {
				return err
			}
			_ = task.Sleep(a.ctx, minErasedDuration) // the next wait reports the end of ctx
			a.sleepUpTo(maxDowntime)
			return hosts.failOver(a.ctx)
		})
	})
}

// requireStandbyWait returns an error unless every relay streams and waits for the publisher's standby.
func (a *actor) requireStandbyWait(ctx context.Context) error {
	current, err := a.readStatus(ctx)
	for _, relay := range current.Relays {
		if relay.StandbyWarning != "" {
			return fmt.Errorf("%s %s", relay.Name, relay.StandbyWarning)
		}
	}
	return errors.Join(err, requireRelaysAt(&current, 0))
}
