package relay_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/base/vfs"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

func TestOnlyTheOperatorAcceptsAFormerPrimary(t *testing.T) {
	t.Parallel()
	top := topology.CreateForTest(t, newItemOptions("own"))
	former := top.Publisher
	successor := startStandby(t, top)
	setStandbyWait(t, top, "none")
	cfg, err := config.Load(top.ConfigPath)
	requireNoError(t, err)
	cfg.Path = ""
	cfg.CredentialsDirectory = t.TempDir()
	cfg.Relays[0].Address = strings.Replace(cfg.Relays[0].ListenAddress, "127.0.0.1", "0.0.0.0", 1)
	_, err = credential.Generate(cfg)
	requireNoError(t, err)
	runInProcess(t, cfg, vfs.OS)
	relay := &secureRelay{config: cfg, address: cfg.Relays[0].Address}
	operator := relay.connect(t, credential.RoleOperator, "")
	own := relay.connect(t, credential.RoleSubscription, "own")
	waitFor := func(isExpected func(*protocol.Status) bool) {
		t.Helper()
		waitUntil(t, func(ctx context.Context) error {
			status, err := operator.GetStatus(ctx)
			if err == nil && !isExpected(status) {
				err = fmt.Errorf("unexpected status %+v", *status)
			}
			return err
		})
	}
	receiveCopy(t, own, "own")
	requireNoError(t, former.Server.Stop(t.Context()))
	promoteStandby(t, top, successor)
	lsn := markPosition(t, top)
	waitFor(func(status *protocol.Status) bool { return status.Relay.CheckpointLSN >= lsn })
	successor.Server.Kill()
	requireNoError(t, former.Server.Start(t.Context()))
	waitFor(func(status *protocol.Status) bool {
		return strings.Contains(status.Slots[0].LostReason, "former primary")
	})

	requireCode(t, "resync with the credential of a subscription", protocol.CodeForbidden, own.ResetSlot(t.Context(), newResetRequest("own")))
	waitUntil(t, func(ctx context.Context) error { return operator.ResetSlot(ctx, newResetRequest("own")) })
	requireNoError(t, own.ResetSlot(t.Context(), newResetRequest("own")))
}

func newResetRequest(name string) protocol.ResetRequest {
	return protocol.ResetRequest{SlotRequest: protocol.SlotRequest{Subscription: name}}
}
