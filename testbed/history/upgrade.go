package history

import (
	"context"
)

// PauseTwoPhase waits until the clients have no prepared transaction. Until resume is called, they commit in one phase.
func (r *Recorder) PauseTwoPhase(ctx context.Context) (resume func(), err error) {
	r.twoPhaseMutex.Lock()
	return r.twoPhaseMutex.Unlock, r.rollBackPrepared(ctx)
}

// PauseLoad waits for the running transactions, and starts none until resume is called. It must follow PauseTwoPhase.
func (r *Recorder) PauseLoad() (resume func()) {
	r.loadMutex.Lock()
	return r.loadMutex.Unlock
}

// RecordUpgrade reads the rest of the stopped publisher's WAL from copyDSN, which is a copy of that cluster that commits nothing.
// The recorder then continues at the first segment of the cluster that pg_upgrade creates.
func (r *Recorder) RecordUpgrade(ctx context.Context, copyDSN string) error {
	f := r.publisherWAL
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copySession := session{dsn: copyDSN}
	defer copySession.close()
	err := copySession.run(ctx, walTimeout, f.poll)
	f.hasGap = true
	return err
}
