package check

import (
	"context"
	"fmt"

	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/protocol"
)

// checkReleases warns of the running relays that refuse this release. A relay need not be running, nor the credential be here.
func (c *checker) checkReleases(ctx context.Context) {
	relays, err := relayset.New(c.config, relayset.Operator)
	if err != nil {
		return
	}
	defer relays.Close()
	statuses, _ := relays.GetCommonStatuses(ctx)
	for index, status := range statuses {
		if status != nil && status.Relay.IsOtherRelease() {
			c.subject = "relay " + c.config.Relays[index].Name
			c.addFinding(SeverityWarning, fmt.Sprintf("it is of another release (protocol %s; this command has %s), so it serves no applier of this release", status.Relay.Protocol, protocol.Version),
				"upgrade it last, after the appliers that it serves; see the runbook's section Upgrade")
		}
	}
}
