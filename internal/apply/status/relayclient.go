package status

import (
	"context"
	"sync"
	"time"

	"pgfanout/internal/apply/connection"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/protocol"
)

const (
	// reportDelay lets a check trigger the report. A report follows that much later while no check succeeds.
	reportDelay   = 50 * time.Millisecond
	ReportTimeout = 2 * time.Second
)

// RelayClient holds the client of the current relay, and sends it the reports. It is safe for concurrent use.
type RelayClient struct {
	Status *Tracker
	// PreviewXIDs passes protocol.ReportReceipt.PreviewXIDs to a speculator that waits for them.
	PreviewXIDs chan []pg.XID
	// StandbyDetected passes protocol.ReportReceipt.HasStandby to a goroutine that waits for it.
	StandbyDetected chan struct{}

	mutex  sync.Mutex // precedes that of status
	client *protocol.Client
}

func (r *RelayClient) SetClient(client *protocol.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.client != nil {
		r.client.Close()
	}
	r.client = client
	r.Status.resetCheckTimes()
}

func (r *RelayClient) GetClient() *protocol.Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.client
}

// ScaleInterval applies protocol.ReportReceipt.IntervalFactor.
func (p *Tracker) ScaleInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(max(1, p.intervalFactor.Load()))
}

// SendReports runs until ctx ends. A failure is left to the stream to detect.
func (r *RelayClient) SendReports(ctx context.Context) {
	for reportTime := time.Now(); ; {
		timeout := r.Status.ScaleInterval(connection.ConfirmInterval) + reportDelay
		idleSignal := r.Status.Idle.GetSignal()
		if idleSignal != nil {
			timeout = protocol.MaxIdleReportInterval
		}
		select {
		case <-r.Status.checked:
		case <-idleSignal:
			if r.Status.Idle.IsIdle() {
				continue // the check that has run the probe triggers the report
			}
		case <-time.After(timeout - time.Since(reportTime)):
			if idleSignal != nil {
				r.Status.Idle.RecordActivity()
			}
		case <-ctx.Done():
			return
		}
		_, _ = r.SendReport(ctx)
		reportTime = time.Now()
	}
}

// SendReport sends the current report, and records the receipt.
func (r *RelayClient) SendReport(ctx context.Context) (protocol.ReportReceipt, error) {
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	client := r.GetClient()
	report := r.Status.GetReport()
	receipt, err := client.SendReport(ctx, report)
	if err == nil {
		r.Status.intervalFactor.Store(int64(receipt.IntervalFactor))
	}
	if receipt.HasStandby {
		select {
		case r.StandbyDetected <- struct{}{}:
		default:
		}
	}
	if len(receipt.PreviewXIDs) > 0 && report.State == protocol.StateStreaming {
		select {
		case r.PreviewXIDs <- receipt.PreviewXIDs:
		default:
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client == r.client {
		r.Status.recordReceipt(report.Generation, receipt.Time, err)
		r.Status.reachedPeers.Store(&receipt.ReachedPeers)
		r.Status.isRelayStalled.Store(receipt.RelayStall != "")
	}
	return receipt, err
}
