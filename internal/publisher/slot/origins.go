package slot

import (
	"slices"

	"pgfanout/internal/base/pg"
)

// OriginHistory lists the values of the option origin with which a slot's PREPAREs were streamed, by ascending StartLSN.
// It tells whether the client has a PREPARE with an origin, and so whether it needs the verdict.
type OriginHistory []OriginPeriod

// OriginPeriod lasts until the next one starts. The first also covers all lower LSNs.
type OriginPeriod struct {
	StartLSN     pg.LSN `json:"start_lsn"`
	OmitsOrigins bool   `json:"omits_origins,omitzero"`
	// SentLSN is the highest LSN up to which an earlier stream may have sent PREPAREs with an origin.
	// A client that does not store its position can hold such a PREPARE, although it starts below it.
	SentLSN pg.LSN `json:"sent_lsn,omitzero"`
}

// IsSending reports whether the latest stream has sent PREPAREs with an origin.
func (h OriginHistory) IsSending() bool { return len(h) > 0 && !h[len(h)-1].OmitsOrigins }

// FindPeriod returns the zero value if h is empty.
func (h OriginHistory) FindPeriod(prepareLSN pg.LSN) (found OriginPeriod) {
	for index, period := range h {
		if index == 0 || period.StartLSN <= prepareLSN {
			found = period
		}
	}
	return found
}

// AddStream returns the history after a stream has started at startLSN. No earlier stream has passed endLSN, which matters only
// if h.IsSending and omitsOrigins. The client has confirmed the verdict of each PREPARE below restartLSN.
func (h OriginHistory) AddStream(startLSN, endLSN, restartLSN pg.LSN, omitsOrigins bool) OriginHistory {
	next := OriginPeriod{StartLSN: startLSN, OmitsOrigins: omitsOrigins}
	if len(h) == 0 {
		return OriginHistory{next}
	}
	last := h[len(h)-1]
	if last.OmitsOrigins == omitsOrigins && (len(h) == 1 || last.StartLSN <= startLSN) {
		return h
	}
	if next.SentLSN = last.SentLSN; h.IsSending() {
		next.SentLSN = max(next.SentLSN, endLSN)
	}
	for len(h) > 1 && h[len(h)-1].StartLSN >= startLSN {
		h = h[:len(h)-1]
	}
	for len(h) > 1 && h[1].StartLSN <= restartLSN {
		h = h[1:]
	}
	return append(slices.Clone(h), next)
}
