package demo

import (
	"context"
	"fmt"
	"strings"

	"pgfanout/testbed/load"
	"pgfanout/testbed/probe"
	"pgfanout/testbed/topology"
)

// statusTable shows the rates since its previous sample, and the current lags.
type statusTable struct {
	topology  *topology.Topology
	meter     *probe.Meter
	generator *load.Generator

	previousCounts load.Counts
	previousStatus *topology.Status // nil before the first sample
}

// format takes a sample. The first one yields no text.
func (t *statusTable) format(ctx context.Context) (string, error) {
	status, err := t.topology.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	counts := t.generator.GetCounts()
	previousCounts := t.previousCounts
	previousStatus := t.previousStatus
	t.previousCounts = counts
	t.previousStatus = status
	if previousStatus == nil {
		return "", nil
	}
	seconds := (counts.Elapsed - previousCounts.Elapsed).Seconds()
	var text strings.Builder
	fmt.Fprintf(&text, "%-14s %-13s %8s %9s %9s\n", fmt.Sprintf("after %.0f s", counts.Elapsed.Seconds()), "STATE", "TXN/S", "LAG", "PREPARED")
	fmt.Fprintf(&text, "%-14s %-13s %8.0f\n", "publisher", "", float64(counts.Committed-previousCounts.Committed)/seconds)
	for index, subscriber := range t.topology.Subscribers {
		current := status.GetSubscription(subscriber.Name)
		rate := float64(current.TransactionCount-previousStatus.GetSubscription(subscriber.Name).TransactionCount) / seconds
		fmt.Fprintf(&text, "%-14s %-13s %8.0f %6.1f ms %9d\n", subscriber.Name, current.State, max(0, rate),
			t.meter.GetCurrentLag(index).Seconds()*1000, current.PreparedCount)
	}
	return text.String(), nil
}
