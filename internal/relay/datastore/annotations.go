package datastore

import (
	"errors"

	"pgfanout/internal/changelog"
)

// startAnnotations precedes the first append to a log that has just been opened.
func (s *Store) startAnnotations(log *changelog.Log) error {
	endLSN := log.GetEnd().LSN
	s.mutex.Lock()
	s.annotatedLog, s.openedEndLSN = log, endLSN
	s.mutex.Unlock()
	if s.options.RecordsAnnotations {
		return nil
	}
	return log.SetAnnotatedLSN(0)
}

// CompleteAnnotations gives log an annotated LSN once every transaction has ended that began before the log was opened. Those lack annotations.
func (s *Store) CompleteAnnotations(log *changelog.Log) error {
	s.mutex.Lock()
	bound := s.metadata.OldestActive
	isComplete := s.annotatedLog == log && bound.LSN >= s.openedEndLSN
	s.mutex.Unlock()
	if !s.options.RecordsAnnotations || !isComplete || log.GetAnnotatedLSN() != 0 {
		return nil
	}
	if err := log.SetAnnotatedLSN(bound.EndedLSN); !errors.Is(err, changelog.ErrClosed) {
		return err
	}
	return nil
}
