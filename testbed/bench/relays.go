package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/task"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/protocol"
	"pgfanout/internal/protocol/credential"
	"pgfanout/testbed/topology"
)

// addRelays gives each binary a relay, because releases refuse each other's processes.
func (d *deployment) addRelays() error {
	for _, contender := range d.runner.Contenders {
		if contender.isBuiltIn() || slices.Contains(d.relayBinaries, contender.Binary) {
			continue
		}
		d.relayBinaries = append(d.relayBinaries, contender.Binary)
		if _, err := d.AddRelay(fmt.Sprint("relay", len(d.relayBinaries))); err != nil {
			return err
		}
	}
	return nil
}

// startRelays lets all relays load their data with the first binary, and then upgrades each to its own.
func (d *deployment) startRelays(ctx context.Context) error {
	for index, relay := range d.Relays {
		if _, err := d.startRelay(ctx, relay, 0); err != nil {
			return err
		}
		if index == 0 {
			continue
		}
		if err := relay.Stop(ctx); err != nil {
			return err
		}
		relay.Options.Path = d.relayBinaries[index]
		if _, err := d.startRelay(ctx, relay, 0); err != nil {
			return err
		}
	}
	return nil
}

// waitForRelays waits until every relay has decoded all that the publisher has committed.
func (d *deployment) waitForRelays(ctx context.Context) error {
	endLSN, err := d.MarkPosition(ctx)
	for _, relay := range d.Relays {
		if err == nil {
			_, err = d.startRelay(ctx, relay, endLSN)
		}
	}
	return err
}

func (s *replicaSet) getRelay() *topology.Relay {
	return s.deployment.Relays[slices.Index(s.deployment.relayBinaries, s.contender.Binary)]
}

// startRelay starts a relay unless it runs, and waits until its change log has reached an LSN.
func (d *deployment) startRelay(ctx context.Context, relay *topology.Relay, lsn pg.LSN) (protocol.RelayStatus, error) {
	identity := credential.Identity{Role: credential.RoleOperator}
	client, err := protocol.NewClient(&config.Config{}, &config.Relay{Name: relay.Name, Address: relay.Address}, identity)
	if err != nil {
		return protocol.RelayStatus{}, err
	}
	defer client.Close()
	if err := relay.Start(); err != nil {
		return protocol.RelayStatus{}, err
	}
	for relay.IsRunning() {
		if status, err := d.readRelayStatus(ctx, client, relay); err == nil && status.State == protocol.RelayStreaming && status.EndLSN >= lsn {
			return status, nil
		}
		if err := task.Sleep(ctx, 2*time.Millisecond); err != nil {
			return protocol.RelayStatus{}, fmt.Errorf("wait until relay %s has reached %s: %w", relay.Name, lsn, err)
		}
	}
	return protocol.RelayStatus{}, fmt.Errorf("relay %s exited:\n%s", relay.Name, relay.ReadLogTail())
}

// readRelayStatus asks a relay of another release through its own binary, which takes longer.
func (d *deployment) readRelayStatus(ctx context.Context, client *protocol.Client, relay *topology.Relay) (protocol.RelayStatus, error) {
	status, err := client.GetStatus(ctx)
	if err == nil {
		return status.Relay, nil
	}
	if !failure.HasCode(err, failure.CodeFormatMismatch) && !protocol.HasCode(err, protocol.CodeUnavailable) {
		return protocol.RelayStatus{}, err
	}
	result, err := d.getCommandView(relay.Options.Path).RunCommand(ctx, "status", "--json")
	var output struct{ Relays []protocol.RelayStatus }
	if err = errors.Join(err, json.Unmarshal([]byte(result.Stdout), &output)); err != nil {
		return protocol.RelayStatus{}, err
	}
	return output.Relays[slices.Index(d.Relays, relay)], nil
}

// getCommandView returns a topology that runs commands with the given binary.
func (d *deployment) getCommandView(binary string) *topology.Topology {
	return &topology.Topology{Binary: binary, ConfigPath: d.ConfigPath}
}
