package order

import "pgfanout/internal/base/pg"

// ReplaceAnchor stores the record that a relay has found for an anchor without one, and returns a Restart. It must precede Start.
func (s *Sequencer) ReplaceAnchor(anchor pg.Anchor) error {
	s.position.Anchor = anchor
	if err := s.StoreState(); err != nil {
		return err
	}
	return NewRestart("a relay has found the record of the anchor")
}
