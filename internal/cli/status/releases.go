package status

import (
	"context"
	"fmt"
	"strings"
	"time"

	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
)

// releaseCheckTimeout limits the time by which an unresponsive relay delays a command.
const releaseCheckTimeout = time.Second

// CheckApplierRelease returns an error if the subscription's applier is running, and reports to a relay of another release.
func (c *Collector) CheckApplierRelease(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, releaseCheckTimeout)
	defer cancel()
	view := c.Collect(ctx).GetSubscription(name).view
	if view.SlotStatus == nil || view.Report == nil || view.ReportAge > maxConnectingReportAge || !view.relay.IsOtherRelease() {
		return nil
	}
	return fmt.Errorf("the applier of %s is of another release (protocol %s; this command has %s), so nothing was changed; "+
		"run the command of that release, or upgrade the applier first", name, view.relay.Protocol, protocol.Version)
}

// explainOtherReleases replaces the cause of each disconnected subscription whose applier may have no relay of its release.
func (r *Report) explainOtherReleases(statuses []*protocol.Status) {
	isServed := map[string]bool{}
	refusedProtocols := map[string]string{}
	for _, status := range statuses {
		isServed[status.Relay.Protocol] = true
		for index := range status.Slots {
			if slot := &status.Slots[index]; slot.RefusedProtocol != "" {
				refusedProtocols[slot.Name] = slot.RefusedProtocol
			}
		}
	}
	for index := range r.Subscriptions {
		s := &r.Subscriptions[index]
		if s.State != protocol.StateDisconnected || !s.IsConfigured || s.view.SlotStatus == nil || s.view.Report != nil && s.view.ReportAge <= maxConnectingReportAge {
			continue
		}
		if refused := refusedProtocols[s.Name]; refused != "" && !isServed[refused] {
			s.Failure = failure.New(failure.CodeFormatMismatch, "the applier has protocol %s, and no reachable relay is of its release", refused)
			s.Error, s.NextSteps = s.Failure.Cause, s.listNextSteps()
		} else if !isServed[protocol.Version] && s.view.relay.IsOtherRelease() {
			s.Error += fmt.Sprintf("; no reachable relay serves an applier of this command's release (protocol %s)", protocol.Version)
			s.Failure.Cause = s.Error
		}
	}
}

// writeOtherReleases lists the subscriptions that the relays of another release still serve.
func (r *Report) writeOtherReleases(text *strings.Builder) {
	for _, relay := range r.Relays {
		if !relay.IsOtherRelease() {
			continue
		}
		var names []string
		for index := range r.Subscriptions {
			if s := &r.Subscriptions[index]; s.Relay == relay.Name && s.view.Report != nil {
				names = append(names, s.Name)
			}
		}
		if len(names) == 0 {
			names = []string{"none"}
		}
		fmt.Fprintf(text, "\n%s is of another release (protocol %s; this command has %s), and serves only that release's appliers: %s\n",
			relay.Name, relay.Protocol, protocol.Version, strings.Join(names, ", "))
	}
}
