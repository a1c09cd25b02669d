package apply

import (
	"context"
	"sync"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

const (
	// reportInterval applies while no check succeeds, since each check triggers a report.
	reportInterval = connection.ConfirmInterval + 50*time.Millisecond
	reportTimeout  = 2 * time.Second
)

// relayClient holds the client of the current relay, and sends it the reports. It is safe for concurrent use.
type relayClient struct {
	status *statusTracker
	// previewXIDs passes protocol.ReportReceipt.PreviewXIDs to a speculator that waits for them.
	previewXIDs chan []pg.XID

	mutex  sync.Mutex // precedes that of status
	client *protocol.Client
}

func (r *relayClient) setClient(client *protocol.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.client != nil {
		r.client.Close()
	}
	r.client = client
	r.status.resetCheckTimes()
}

func (r *relayClient) getClient() *protocol.Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.client
}

// sendReports runs until ctx ends. A failure is left to the stream to detect.
func (r *relayClient) sendReports(ctx context.Context) {
	for {
		select {
		case <-r.status.checked:
		case <-time.After(reportInterval):
		case <-ctx.Done():
			return
		}
		r.sendReport(ctx)
	}
}

func (r *relayClient) sendReport(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	client := r.getClient()
	report := r.status.getReport()
	receipt, err := client.SendReport(ctx, report)
	if len(receipt.PreviewXIDs) > 0 && report.State == protocol.StateStreaming {
		select {
		case r.previewXIDs <- receipt.PreviewXIDs:
		default:
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client == r.client {
		r.status.recordReceipt(report.Generation, receipt.Time, err)
		r.status.isRelayStalled.Store(receipt.RelayStall != "")
	}
}
