package status

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/protocol"
)

// The values of the metric pgfanout_apply_state that only a waiting standby has.
const (
	StateStandby             protocol.State = "standby"
	StateStandbyDisconnected protocol.State = "standby_disconnected"
)

func sendStates(metrics chan<- prometheus.Metric, subscription string, states []protocol.State, current protocol.State) {
	description := prometheus.NewDesc("pgfanout_apply_state", "1 for the subscription's current state.", []string{"state"}, prometheus.Labels{"subscription": subscription})
	for _, state := range states {
		value := 0.0
		if state == current {
			value = 1
		}
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, string(state))
	}
}

// NewStandbyCollector returns the metrics of a waiting standby. getError returns nil while the standby could take over.
func NewStandbyCollector(subscription string, getError func() error) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		current := StateStandby
		if getError() != nil {
			current = StateStandbyDisconnected
		}
		sendStates(metrics, subscription, []protocol.State{StateStandby, StateStandbyDisconnected}, current)
	})
}

// NewCollector returns metrics that are computed from the progress at each scrape.
func NewCollector(p *Tracker) prometheus.Collector {
	labels := prometheus.Labels{"subscription": p.Subscription}
	startTime := time.Now()
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		report := p.GetReport()
		if p.isRelayStalled.Load() && (report.State == protocol.StateStreaming || report.State == protocol.StateCopying) {
			report.State = protocol.StateDisconnected
		}
		send := func(name, help string, valueType prometheus.ValueType, value float64) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("pgfanout_apply_"+name, help, nil, labels), valueType, value)
		}
		sendStates(metrics, p.Subscription, protocol.States, report.State)
		var lag, preparedAge float64
		if !report.AppliedTime.IsZero() {
			lag = time.Since(report.AppliedTime).Seconds()
		} else if report.AppliedLSN != 0 { // an earlier process has applied the last entry
			lag = time.Since(startTime).Seconds()
		}
		if len(report.OldestPrepared) > 0 {
			preparedAge = time.Since(report.OldestPrepared[0].PreparedAt).Seconds()
		}
		send("applied_lsn", "Position that is visible on the subscriber.", prometheus.GaugeValue, float64(report.AppliedLSN))
		send("confirmed_lsn", "Position that is durable on the subscriber.", prometheus.GaugeValue, float64(report.ConfirmedLSN))
		send("last_entry_age_seconds", "Age of the last applied transaction or heartbeat.", prometheus.GaugeValue, lag)
		send("transactions_total", "Transactions applied.", prometheus.CounterValue, float64(report.TransactionCount))
		send("replays_total", "Batches that failed and were replayed one transaction at a time.", prometheus.CounterValue, float64(p.ReplayCount.Load()))
		send("prepared_transactions", "Prepared transactions that await their verdict.", prometheus.GaugeValue, float64(report.PreparedCount))
		send("oldest_prepared_age_seconds", "Age of the oldest prepared transaction, or 0.", prometheus.GaugeValue, preparedAge)
		send("verdict_flush_ratio", "Recent share of time in which a backlog waited for the flush of a verdict.", prometheus.GaugeValue, report.VerdictFlushShare)
		send("saved_rows", "Rows in the subscriber's table pgfanout.saved_rows.", prometheus.GaugeValue, float64(report.SavedRowCount))
		send("copied_rows", "Rows written by the running copy.", prometheus.GaugeValue, float64(report.CopiedRowCount))
		var isPaused float64
		if report.CopyPause != "" {
			isPaused = 1
		}
		send("copy_pause", "1 while a copy keeps the other tables from streaming, and otherwise 0.", prometheus.GaugeValue, isPaused)
		var hasFallback float64
		if report.CopyFallback != "" {
			hasFallback = 1
		}
		send("copy_fallback", "1 if the running copy has read the primary instead of copy_dsn, and otherwise 0.", prometheus.GaugeValue, hasFallback)
	})
}
