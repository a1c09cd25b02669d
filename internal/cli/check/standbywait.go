package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/config"
	"pgfanout/internal/publisher"
)

// checkSynchronizedSlots reports the slots of synchronized_standby_slots for which a relay would wait.
func (c *checker) checkSynchronizedSlots(ctx context.Context, conn *pgx.Conn, primary publisher.HostStatus) error {
	slots, err := publisher.ListSynchronizedSlots(ctx, conn)
	for _, slot := range slots {
		fix := fmt.Sprintf("remove %s from synchronized_standby_slots", slot.Name)
		isOwnSlot := slices.ContainsFunc(c.config.Relays, func(relay config.Relay) bool {
			return string(publisher.GetPhysicalSlot(relay.Name, primary.Database)) == slot.Name
		})
		switch {
		case isOwnSlot:
			c.addFinding(SeverityError, fmt.Sprintf("synchronized_standby_slots has the relay's slot %s, so that relay would wait for itself", slot.Name), fix)
		case slot.RestartLSN == 0:
			c.addFinding(SeverityError, fmt.Sprintf("slot %s of synchronized_standby_slots is missing, unused or invalidated, and the relays wait for it", slot.Name),
				"start a standby with that primary_slot_name, or "+fix)
		case !slot.IsActive:
			c.addFinding(SeverityWarning, fmt.Sprintf("no standby uses slot %s of synchronized_standby_slots, and the relays wait for it", slot.Name), "start the standby, or "+fix)
		}
	}
	return err
}

// checkStandbyWait reports a standby of publisher.dsn whose promotion could lose subscriptions, or for which the relays would wait.
func (c *checker) checkStandbyWait(host *publisher.Host, standby, primary publisher.HostStatus) error {
	quorum, err := c.config.Publisher.GetStandbyQuorum()
	switch isNamed := slices.Contains(quorum.Addresses, host.String()); {
	case err != nil:
	case isNamed && !standby.HasWALReceiver:
		c.addFinding(SeverityWarning, "it streams no WAL, so it cannot satisfy wait_for_standbys", "correct its primary_conninfo")
	case isNamed || primary.SynchronousStandbyNames+primary.SynchronizedSlotNames != "":
	case quorum.Size > 0:
		c.addFinding(SeverityWarning, "it is an asynchronous standby and wait_for_standbys does not name it, so its promotion can lose every subscription", "")
	default:
		c.addFinding(SeverityWarning, `it is an asynchronous standby and wait_for_standbys is "none", so its promotion can lose every subscription; remove that key`, "")
	}
	return err
}
