package relay

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/toast"
)

// The saved and the recent TOAST values may use these fractions of max_log_size, in addition to the log.
const (
	savedValueDivisor  = 10
	recentValueDivisor = 40
)

// getFollowedPrimary returns the primary if the log has been checked against its WAL.
func (r *relay) getFollowedPrimary() (hosts.Primary, error) {
	primary, err := r.hosts.GetPrimary()
	if err == nil && !r.store.IsFollowing(primary) {
		err = fmt.Errorf("relay %s does not follow publisher %s yet", r.name, primary.Host)
	}
	return primary, err
}

// collectToastValues connects a collector to the decoder until stop is called.
func (p *replicator) collectToastValues(ctx context.Context, primary hosts.Primary) (stop func()) {
	decoder := p.store.GetDecoder()
	p.decodedLSN.Store(uint64(decoder.GetPosition().LSN))
	collector := p.toastValues.StartCollector(ctx, toast.CollectorOptions{
		Primary: primary, GetState: p.store.GetLog().GetState, MaxFileSize: p.getMaxLogSize() / recentValueDivisor,
		GetDecodedLSN: func() pg.LSN { return pg.LSN(p.decodedLSN.Load()) },
	})
	decoder.SetToastObserver(collector)
	return func() {
		decoder.SetToastObserver(nil)
		collector.Stop()
	}
}

// discardToastValues precedes the store's change to primary, whose WAL is known to equal the earlier one's below sharedLSN.
func (p *replicator) discardToastValues(primary hosts.Primary, sharedLSN pg.LSN) error {
	if p.store.IsFollowing(primary) {
		return nil
	}
	return p.toastValues.DiscardFrom(sharedLSN)
}

func (m *maintainer) deleteToastValues(log *changelog.Log) error {
	retention := toast.Retention{OldestActiveLSN: m.store.GetMetadata().OldestActive.LSN, MaxSize: m.getMaxLogSize() / savedValueDivisor}
	retention.FloorLSN, retention.EndLSN = log.GetFloor(), max(log.GetEnd().LSN, m.hosts.GetLastPrimary().Status.FlushLSN)
	return m.toastValues.DeleteObsolete(retention)
}

func writeToastMetrics(w gaugeWriter, statistics toast.Statistics) {
	w.writeGauge("pgfanout_relay_toast_bytes", "The size of the saved TOAST values.", float64(statistics.StoreSize))
	reads := prometheus.NewDesc("pgfanout_relay_toast_reads_total", "The TOAST values that rows have needed to enter a row filter, by the result.", []string{"result"}, nil)
	for result, count := range map[string]int64{"saved": statistics.SavedCount, "publisher": statistics.PublisherCount, "unavailable": statistics.UnavailableCount} {
		w.metrics <- prometheus.MustNewConstMetric(reads, prometheus.CounterValue, float64(count), result)
	}
}
