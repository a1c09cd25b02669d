package publisher

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
)

// Branch is one timeline of a History.
type Branch struct {
	Timeline pg.TimelineID `json:"timeline"`
	// EndLSN is the position at which the next timeline forks, or math.MaxUint64 for the last.
	EndLSN pg.LSN `json:"end_lsn"`
}

// History lists a timeline's ancestors and then the timeline itself. It is empty if it is unknown.
type History []Branch

// GetTimeline returns the last timeline, or 0 if the history is empty.
func (h History) GetTimeline() pg.TimelineID {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Timeline
}

// GetEndLSN returns the last position of timeline that is part of the history, or 0 if the timeline
// is not an ancestor.
func (h History) GetEndLSN(timeline pg.TimelineID) pg.LSN {
	for _, branch := range h {
		if branch.Timeline == timeline {
			return branch.EndLSN
		}
	}
	return 0
}

// Contains reports whether all WAL before position is part of the history.
func (h History) Contains(position pg.Position) bool {
	return position.LSN <= h.GetEndLSN(position.Timeline)
}

// FindTimeline returns the timeline that holds the byte at lsn.
func (h History) FindTimeline(lsn pg.LSN) pg.TimelineID {
	for _, branch := range h {
		if lsn < branch.EndLSN {
			return branch.Timeline
		}
	}
	return h.GetTimeline()
}

// GetStartLSN returns the position at which the last timeline starts, or 0 if it has no ancestor.
func (h History) GetStartLSN() pg.LSN {
	if len(h) < 2 {
		return 0
	}
	return h[len(h)-2].EndLSN
}

// FindSegmentFiles returns the timeline from whose files the WAL at lsn is read, and the position up to
// which that holds. It is the latest timeline in the segment, whose file also has the earlier bytes. An
// earlier timeline's file may be missing, or be renamed to .partial by a promotion.
func (h History) FindSegmentFiles(lsn pg.LSN, segmentSize int64) (pg.TimelineID, pg.LSN) {
	offsetMask := pg.LSN(segmentSize - 1)
	timeline := h.FindTimeline(lsn | offsetMask)
	return timeline, h.GetEndLSN(timeline) &^ offsetMask
}

// FindFork returns the last position that two histories can share, or 0 if there is none.
func (h History) FindFork(other History) pg.LSN {
	var forkLSN pg.LSN
	for len(h) > 0 && len(other) > 0 {
		switch {
		case h[0] == other[0]:
			forkLSN = h[0].EndLSN
			h = h[1:]
			other = other[1:]
		case h[0].Timeline == other[0].Timeline:
			return min(h[0].EndLSN, other[0].EndLSN)
		case forkLSN != 0:
			return forkLSN
		case h[0].Timeline < other[0].Timeline: // a missing history file omits the oldest ancestors
			h = h[1:]
		default:
			other = other[1:]
		}
	}
	return forkLSN
}

// ReadHistory returns the history of the host, which is a primary with the given status.
func (h *Host) ReadHistory(ctx context.Context, status HostStatus) (History, error) {
	history, err := h.readServerHistory(ctx, status.ToServerTimeline(status.Timeline))
	if err != nil {
		return nil, err
	}
	return status.Upgrade.extendHistory(history), nil
}

func (h *Host) readServerHistory(ctx context.Context, timeline pg.TimelineID) (History, error) {
	if timeline == 1 {
		return parseHistory("", timeline)
	}
	conn, err := h.connectForReplication(ctx)
	if err != nil {
		return nil, err
	}
	defer sqlconn.Close(conn)
	results, err := conn.Exec(ctx, fmt.Sprintf("TIMELINE_HISTORY %d", timeline)).ReadAll()
	if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedFile) {
		return parseHistory("", timeline) // pg_resetwal and manual cleanup remove history files
	}
	if err != nil {
		return nil, fmt.Errorf("read the history of timeline %d: %w", timeline, err)
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) != 2 {
		return nil, fmt.Errorf("read the history of timeline %d: expected one row of two columns", timeline)
	}
	return parseHistory(string(results[0].Rows[0][1]), timeline)
}

// parseHistory parses the history file of timeline, whose lines hold a timeline, an LSN and a reason.
func parseHistory(text string, timeline pg.TimelineID) (History, error) {
	var history History
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		fields = append(fields, "")
		parent, timelineErr := strconv.ParseUint(fields[0], 10, 32)
		endLSN, lsnErr := pg.ParseLSN(fields[1])
		if timelineErr != nil || lsnErr != nil || pg.TimelineID(parent) <= history.GetTimeline() || pg.TimelineID(parent) >= timeline {
			return nil, fmt.Errorf("invalid line %q in the history of timeline %d", line, timeline)
		}
		history = append(history, Branch{Timeline: pg.TimelineID(parent), EndLSN: endLSN})
	}
	// A standby that is promoted before it reaches its target timeline lists that timeline as its parent,
	// with an end below its start.
	for index := len(history) - 1; index > 0; index-- {
		if history[index].EndLSN <= history[index-1].EndLSN {
			history[index-1].EndLSN = history[index].EndLSN
			history = slices.Delete(history, index, index+1)
		}
	}
	return append(history, Branch{Timeline: timeline, EndLSN: math.MaxUint64}), nil
}
