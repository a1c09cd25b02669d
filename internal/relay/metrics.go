package relay

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/protocol"
)

// collector derives the relay's metrics from its status at each scrape.
type collector struct{ relay *relay }

const (
	relayStateName = "pgfanout_relay_state"
	relayStateHelp = "1 for the relay's current state, otherwise 0."
)

// Describe implements prometheus.Collector. One descriptor suffices to identify the collector.
func (c collector) Describe(descriptors chan<- *prometheus.Desc) {
	descriptors <- prometheus.NewDesc(relayStateName, relayStateHelp, []string{"state"}, nil)
}

// gaugeWriter emits gauges that have the same labels.
type gaugeWriter struct {
	metrics       chan<- prometheus.Metric
	names, values []string
}

func (w gaugeWriter) addLabel(name, value string) gaugeWriter {
	return gaugeWriter{metrics: w.metrics, names: append([]string{name}, w.names...), values: append([]string{value}, w.values...)}
}

func (w gaugeWriter) writeGauge(name, help string, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, w.names, nil), prometheus.GaugeValue, value, w.values...)
}

func writeStates[State ~string](w gaugeWriter, name, help string, states []State, current State) {
	for _, state := range states {
		value := 0.0
		if state == current {
			value = 1
		}
		w.addLabel("state", string(state)).writeGauge(name, help, value)
	}
}

// Collect implements prometheus.Collector.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	status := c.relay.getStatus()
	statistics := c.relay.statistics.Load()
	local := status.Relay
	w := gaugeWriter{metrics: metrics}
	writeStates(w, relayStateName, relayStateHelp, protocol.RelayStates, local.State)
	w.writeGauge("pgfanout_relay_publisher_lsn", "The end of the publisher's flushed WAL.", float64(local.PublisherLSN))
	w.writeGauge("pgfanout_relay_end_lsn", "The end of the change log.", float64(local.EndLSN))
	w.writeGauge("pgfanout_relay_checkpoint_lsn", "The position of the latest checkpoint.", float64(local.CheckpointLSN))
	w.writeGauge("pgfanout_relay_floor_lsn", "The oldest position that the relay serves.", float64(local.FloorLSN))
	w.writeGauge("pgfanout_relay_log_size_bytes", "The size of the change log.", float64(local.LogSize))
	w.writeGauge("pgfanout_relay_erased_log_size_bytes", "The size of the erased entries that are kept for a rewind.", float64(c.relay.store.ErasedLogs.GetSize()))
	w.writeGauge("pgfanout_relay_max_log_size_bytes", "The effective max_log_size.", float64(local.MaxLogSize))
	w.writeGauge("pgfanout_relay_max_slot_lag_bytes", "The effective max_slot_lag.", float64(local.MaxSlotLag))
	w.writeGauge("pgfanout_relay_streams", "The open streams to appliers.", float64(len(c.relay.streams.listStreams())))
	w.writeGauge("pgfanout_relay_open_transactions", "The open transactions at the latest checkpoint.", float64(statistics.OpenTransactionCount))
	w.writeGauge("pgfanout_relay_prepared_transactions", "The prepared transactions at the latest checkpoint.", float64(statistics.PreparedTransactionCount))
	w.writeGauge("pgfanout_relay_oldest_prepared_age_seconds", "The age of the publisher's oldest prepared transaction, or 0.", time.Duration(c.relay.oldestPreparedAge.Load()).Seconds())
	w.writeGauge("pgfanout_relay_buffered_bytes", "The changes of open transactions that are in memory.", float64(statistics.BufferedBytes))
	w.writeGauge("pgfanout_relay_spill_file_bytes", "The size of the spill files.", float64(statistics.SpillFileBytes))
	w.writeGauge("pgfanout_relay_other_release_peers", "The reachable relays that serve another release's appliers.", float64(c.relay.countPeersOfOtherRelease()))
	w.writeGauge("pgfanout_relay_standby_wait_suspended", "1 if the relay decodes WAL without waiting for the publisher's standbys, which lack it, otherwise 0.",
		map[bool]float64{true: 1}[local.StandbyWarning != ""])
	w.writeGauge("pgfanout_relay_archive_failing", "1 if restore_command has failed its last test or stalls the relay, otherwise 0.",
		map[bool]float64{true: 1}[local.ArchiveError != "" || local.AwaitsArchive])
	writeToastMetrics(w, c.relay.toastValues.GetStatistics())
	c.relay.writeConsumerMetrics(w)
	for index := range status.Slots {
		current := &status.Slots[index]
		if local.State != protocol.RelayStreaming && (current.State == protocol.StateStreaming || current.State == protocol.StateCopying) {
			current.State = protocol.StateDisconnected
		}
		writeSlotMetrics(w.addLabel("subscription", current.Name), current)
	}
}

func writeSlotMetrics(w gaugeWriter, status *protocol.SlotStatus) {
	writeStates(w, "pgfanout_slot_state", "1 for the slot's state as this relay sees it, otherwise 0.", protocol.States, status.State)
	w.writeGauge("pgfanout_slot_lag_bytes", "The WAL that the subscriber has not applied.", float64(status.LagBytes))
	w.writeGauge("pgfanout_slot_remaining_lag_bytes", "The further WAL after which the slot exceeds max_slot_lag.", float64(status.RemainingLagBytes))
	w.writeGauge("pgfanout_slot_remaining_log_bytes", "The further log after which the slot exceeds max_log_size.", float64(status.RemainingLogBytes))
	w.writeGauge("pgfanout_slot_standby_appliers", "The standby appliers that could take over.", float64(protocol.CountReadyStandbys(status.Appliers)))
	if !isReportRecent(status) {
		return
	}
	var oldestAge time.Duration
	for _, prepared := range status.Report.OldestPrepared {
		oldestAge = max(oldestAge, time.Since(prepared.PreparedAt))
	}
	w.writeGauge("pgfanout_slot_prepared_transactions", "The transactions that are prepared on the subscriber.", float64(status.Report.PreparedCount))
	w.writeGauge("pgfanout_slot_oldest_prepared_age_seconds", "The age of the oldest of those transactions, or 0.", oldestAge.Seconds())
}
