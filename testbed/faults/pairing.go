package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"pgfanout/testbed/topology"
)

// needsPairingConsent reports the stop of a resync at subscriber-only values, which a column list gives to history.receipt.
func needsPairingConsent(cause string) bool {
	return strings.Contains(cause, "table history.receipt: its rows differ from those that have values in subscriber-only columns, and a resync")
}

// needsKeptRowConsent reports the stop of a resync at the rows of removed partitions, which the history ignores.
func (c *campaign) needsKeptRowConsent(index int, cause string) bool {
	return c.subscriptions[index].KeepsPartitions && c.mayBeLost[index] && strings.Contains(cause, "table history.event: the resync would delete the rows")
}

// confirmPairing runs the repair SQL of such a stop. No client updates or deletes a receipt, so its only valid cause is
// a receipt that the publisher has erased.
func (c *campaign) confirmPairing(ctx context.Context, index int, stop topology.SubscriptionStatus) error {
	subscriber := c.Subscribers[index]
	if !c.hasErasedReceipt[index].Load() {
		const keysSQL = "SELECT ARRAY(SELECT key FROM history.receipt ORDER BY key)"
		actualKeys, err := topology.QueryValue[[]int32](ctx, subscriber.GetDSN(), keysSQL)
		if err != nil {
			return err
		}
		publishedKeys, err := topology.QueryValue[[]int32](ctx, c.publisherDSN, keysSQL)
		if err != nil {
			return err
		}
		isErased := func(key int32) bool {
			_, isPublished := slices.BinarySearch(publishedKeys, key)
			return !isPublished
		}
		if slices.ContainsFunc(actualKeys, isErased) && !c.hasErasedReceipt[index].Swap(true) {
			c.countEffect("resync stopped at an erased receipt")
		}
	}
	if !c.hasErasedReceipt[index].Load() {
		return fmt.Errorf("%w: %s stopped although the publisher has all its receipts: %+v", errFatal, subscriber.Name, stop)
	}
	return subscriber.Exec(ctx, "SET synchronous_commit = local; "+stop.Failure.RepairSQL)
}
