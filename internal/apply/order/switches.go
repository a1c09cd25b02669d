package order

import "pgfanout/internal/format/entry"

// ReplaceSwitches stores the slot's changes of publications before the stream has their entries, and returns a Restart. It must precede Start.
func (s *Sequencer) ReplaceSwitches(switches []entry.SwitchID) error {
	// The transactions that were prepared ahead may have the rows of other publications.
	if err := s.rollBackPrepares(s.aheadLSNs, released); err != nil {
		return err
	}
	s.settings.Switches = switches
	if err := s.StoreState(); err != nil {
		return err
	}
	return NewBoundedRestart("the publications have changed")
}
