package status

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"pgfanout/internal/apply/sessionerror"
)

const (
	StepConnection = "a connection to the subscriber"
	StepRecovery   = "the subscriber, on which it reads its position and prepares the tables"
)

// startupWatcher reports the step in which a session has waited for its stream for silenceReportDelay. No timeout
// would report every step in time, and the admission has none: a relay sends keepalives while it waits for its disk.
// The zero value is idle.
type startupWatcher struct {
	mutex  sync.Mutex
	step   string
	timer  *time.Timer // nil while idle
	isSlow bool
}

// EnterStep names what the session waits for. The delay runs from the first step since FinishSteps.
func (w *startupWatcher) EnterStep(logger *slog.Logger, step string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.step = step
	if w.timer != nil {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(silenceReportDelay, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.timer == timer {
			w.isSlow = true
			logger.Warn("the session has no stream yet", "duration", silenceReportDelay, "waiting_for", w.step)
		}
	})
	w.timer = timer
}

// FinishSteps follows the start of a stream, and the end of a session.
func (w *startupWatcher) FinishSteps() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
	}
	w.timer, w.isSlow = nil, false
}

// getProblem returns nil unless the steps have lasted for silenceReportDelay.
func (w *startupWatcher) getProblem(subscriptionName string) *sessionerror.Reported {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isSlow {
		return nil
	}
	return sessionerror.NewReported(fmt.Errorf("the applier has had no stream for more than %s, and waits for %s", silenceReportDelay, w.step), subscriptionName, "")
}
