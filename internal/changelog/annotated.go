package changelog

import "pgfanout/internal/base/pg"

// GetAnnotatedLSN returns the position from which the log has all annotations of package entry, or 0 if there is none.
// TruncateAfter resets a position above its new end.
func (l *Log) GetAnnotatedLSN() pg.LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.synced.annotatedLSN
}

// SetAnnotatedLSN durably sets the result of GetAnnotatedLSN.
func (l *Log) SetAnnotatedLSN(lsn pg.LSN) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	next := l.synced
	if next.annotatedLSN == lsn {
		return nil
	}
	next.annotatedLSN = lsn
	return l.commitManifest(&next)
}
