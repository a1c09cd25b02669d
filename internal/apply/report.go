package apply

import (
	"context"
	"time"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/task"
	"pgfanout/internal/protocol"
)

const (
	reportInterval = 200 * time.Millisecond
	reportTimeout  = 2 * time.Second
	// maxReportedPreparedCount bounds protocol.Report.OldestPrepared.
	maxReportedPreparedCount = 100
)

func (p *progress) takeLossReport() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.lossReport
	p.lossReport = nil
	return err
}

func (p *progress) getReport() protocol.Report {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := protocol.Report{
		Subscription: p.subscription, Generation: p.info.Generation, State: protocol.StateStreaming,
		AppliedLSN: p.applied.Position.LSN, ConfirmedLSN: p.confirmed.lsn, RestartLSN: p.confirmed.restartLSN,
		Anchor: p.confirmed.anchor, SessionID: p.sessionID,
		TransactionCount: p.total.transactionCount, PreparedCount: len(p.applied.Prepared),
		OldestPrepared: listPrepared(p.applied, maxReportedPreparedCount),
	}
	if p.total.time != 0 {
		report.AppliedTime = p.total.time.ToTime()
	}
	switch {
	case p.failure != nil:
		report.State, report.Error, report.ErrorLSN = p.failure.state, p.failure.text, p.failure.lsn
	case !p.isStreaming:
		report.State = protocol.StateDisconnected
	case p.needsCopy() || len(p.applied.OwedPrepares) > 0:
		report.State, report.CopiedRowCount, report.EstimatedRowCount = protocol.StateCopying, p.copiedRowCount.Load(), p.estimatedRowCount
	}
	return report
}

func listPrepared(state *store.State, maxCount int) []protocol.PreparedTransaction {
	all := state.ListPrepared()
	list := make([]protocol.PreparedTransaction, min(len(all), maxCount))
	for index := range list {
		list[index] = protocol.PreparedTransaction{GID: toUTF8(state.Encoding, all[index].GID), LSN: all[index].LSN, PreparedAt: all[index].Time.ToTime()}
	}
	return list
}

// sendReports reports to the current relay until ctx ends. A failure is left to the stream to detect.
func (p *progress) sendReports(ctx context.Context) {
	for task.Sleep(ctx, reportInterval) == nil {
		report := p.getReport()
		reportContext, cancel := context.WithTimeout(ctx, reportTimeout)
		err := p.getClient().SendReport(reportContext, report)
		cancel()
		p.mutex.Lock()
		if classifyError(err) == protocol.StateLost && report.Generation != 0 && report.Generation == p.info.Generation {
			p.lossReport = err
		}
		p.mutex.Unlock()
	}
}
