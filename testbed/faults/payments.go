package faults

import (
	"context"
	"errors"
	"fmt"

	"pgfanout/testbed/topology"
)

// stopCoordinator kills the coordinator, and lets a last execution end the payments in doubt.
func (c *cluster) stopCoordinator(ctx context.Context) error {
	c.coordinator.Kill()
	arguments := c.coordinator.Options.Arguments
	defer func() { c.coordinator.Options.Arguments = arguments }()
	c.coordinator.Options.Arguments = append(arguments, "--recover-only")
	if err := c.coordinator.Start(); err != nil {
		return err
	}
	exitCode, err := c.coordinator.Wait(ctx)
	if err == nil && exitCode != 0 {
		err = fmt.Errorf("the coordinator's recovery exited with code %d:\n%s", exitCode, c.coordinator.ReadLogTail())
	}
	return err
}

// comparePayments checks that each payment has ended, and is either in the ledger and on the
// subscriber or on neither.
func (c *cluster) comparePayments(ctx context.Context) error {
	const summary = `SELECT format('%%s payments with checksum %%s, %%s prepared', count(*), sum(hashtext(%s)),
		(SELECT count(*) FROM pg_prepared_xacts)) FROM %s`
	expected, err := topology.QueryValue[string](ctx, c.coordinator.Ledger.GetDSN(), fmt.Sprintf(summary, "payment_key", "ledger_entries"))
	for index, subscriber := range c.Subscribers {
		if err != nil || !c.subscriptions[index].HasPayments {
			continue
		}
		actual, queryErr := topology.QueryValue[string](ctx, subscriber.GetDSN(), fmt.Sprintf(summary, "card_token", "payments"))
		if err = queryErr; actual != expected {
			err = errors.Join(err, fmt.Errorf("subscriber %s: expected the ledger's %s, actual %s", subscriber.Name, expected, actual))
		}
	}
	return err
}
