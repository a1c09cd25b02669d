package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/config"
	"pgfanout/internal/protocol/credential"
	"pgfanout/internal/publisher"
	"pgfanout/internal/publisher/slot"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/pgoutput"
)

// synchronizeTimeout limits the time in which the log must reach the publisher's WAL for a consumer's command.
const synchronizeTimeout = 30 * time.Second

// consumerRelay implements pgoutput.Relay.
type consumerRelay struct{ *relay }

func newConsumerServer(r *relay) *pgoutput.Server {
	return pgoutput.NewServer(pgoutput.Options{
		Relay: consumerRelay{r}, Settings: r.settings, Slots: r.slots, ToastValues: r.toastValues, Logger: r.logger,
		LoadCertificate: consumerRelay{r}.loadCertificate,
	})
}

// listenForConsumers returns the function that serves pgoutput_address until its context is done.
func (r *relay) listenForConsumers() (serve func(context.Context), err error) {
	if r.settings.PgoutputAddress == "" {
		return func(context.Context) {}, nil
	}
	socket, err := net.Listen("tcp", r.settings.PgoutputAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on the pgoutput_address of relay %s: %w", r.name, err)
	}
	return func(ctx context.Context) { r.consumers.Serve(ctx, socket) }, nil
}

func (c consumerRelay) loadCertificate() (*tls.Certificate, error) {
	cfg := c.config.getConfig()
	if cfg.CredentialsDirectory == "" {
		return nil, nil
	}
	tlsConfig, err := credential.LoadServerTLS(cfg, c.name)
	if err != nil {
		c.logger.Warn("cannot offer TLS to a consumer", "error", err)
		return nil, errors.New("the relay cannot load its credential")
	}
	return &tlsConfig.Certificates[0], nil
}

func (c consumerRelay) GetConfig() *config.Config { return c.config.getConfig() }

func (c consumerRelay) GetPrimary() (hosts.Primary, error) { return c.getFollowedPrimary() }

func (c consumerRelay) GetHistory() publisher.History { return c.store.GetMetadata().History }

func (c consumerRelay) CheckPreferred(name string) error {
	return c.supervisor.checkPreferredRelay(name)
}

func (c consumerRelay) RecordCorruption(err error) { c.health.recordCorruption(err) }

func (c consumerRelay) GetCurrentLog() (*changelog.Log, error) {
	log := c.store.GetLog()
	if log == nil || !c.isCurrent(log) || c.health.getState().needsRebuild {
		return nil, c.health.newNotReadyError()
	}
	if metadata := c.store.GetMetadata(); metadata.Epoch < metadata.MaxEpoch {
		return nil, fmt.Errorf("relay %s has the change log of an abandoned primary", c.name)
	}
	return log, nil
}

func (c consumerRelay) GetOldestActiveLSN(log *changelog.Log) (pg.LSN, error) {
	return (&subscriptionStream{relay: c.relay, log: log}).getOldestActiveLSN(c.hosts.GetLastPrimary().Status.Timeline)
}

func (c consumerRelay) Synchronize(ctx context.Context, log *changelog.Log) error {
	var timeline pg.TimelineID
	var lsn pg.LSN
	// A client that disconnects must not close the shared connection.
	err := c.hosts.UsePrimary(context.WithoutCancel(ctx), func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) (err error) {
		if timeline, lsn, err = publisher.ReadInsertPosition(ctx, conn); err != nil {
			return err
		}
		return publisher.RegisterRelay(ctx, conn, c.name)
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, synchronizeTimeout)
	defer cancel()
	if err := log.WaitForLSN(ctx, lsn); err != nil {
		return fmt.Errorf("wait for the change log of relay %s to reach the publisher's LSN %s: %w", c.name, lsn, err)
	}
	if actual := log.GetEnd().Timeline; actual != timeline {
		return fmt.Errorf("the change log of relay %s is on timeline %d, but the publisher is on timeline %d", c.name, actual, timeline)
	}
	return nil
}

func (c consumerRelay) CreateSlotView(ctx context.Context) error {
	return c.hosts.UsePrimary(context.WithoutCancel(ctx), func(ctx context.Context, conn *pgx.Conn, _ hosts.Primary) error {
		return publisher.CreateConsumerView(ctx, conn)
	})
}

func (c consumerRelay) IsHeldByPeer(ctx context.Context, current slot.Slot) bool {
	for _, peer := range c.peers.Poll(context.WithoutCancel(ctx)) { // a canceled poll would show every peer as unreachable
		if peer.Name == current.Consumer.Holder.Relay && peer.Err == nil {
			return peer.FindSlot(current.Name, current.Generation).HasStream
		}
	}
	return false
}

func (c consumerRelay) IsAnchorErased(ctx context.Context, log *changelog.Log, anchor pg.Anchor, sentAt time.Time) (bool, error) {
	err := c.checkAnchor(ctx, log, anchor, sentAt)
	if errors.Is(err, errAnchorErased) && c.isCurrent(log) {
		return true, nil
	}
	return false, err
}

// writeConsumerMetrics does nothing for a relay without a pgoutput_address.
func (r *relay) writeConsumerMetrics(w gaugeWriter) {
	if r.settings.PgoutputAddress == "" {
		return
	}
	statistics := r.consumers.GetStatistics()
	for _, consumer := range r.config.getConfig().Consumers {
		w.addLabel("consumer", consumer.Name).writeGauge("pgfanout_relay_consumer_connections", "The authenticated connections of a consumer.", float64(statistics.SessionCounts[consumer.Name]))
	}
	refusals := prometheus.NewDesc("pgfanout_relay_refused_logins_total", "The connections to pgoutput_address that ended before their authentication.", nil, nil)
	w.metrics <- prometheus.MustNewConstMetric(refusals, prometheus.CounterValue, float64(statistics.RefusedLoginCount))
}
