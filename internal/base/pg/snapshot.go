package pg

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Snapshot is the result of pg_current_snapshot(), reduced to 32-bit XIDs. It is valid for XIDs
// within 2^31 of Xmax.
type Snapshot struct {
	Xmin, Xmax XID
	InProgress []XID // sorted numerically
}

// ParseSnapshot parses the text form xmin:xmax:xid,xid.
func ParseSnapshot(text string) (Snapshot, error) {
	fields := strings.FieldsFunc(text, func(r rune) bool { return r == ':' || r == ',' })
	if len(fields) < 2 {
		return Snapshot{}, fmt.Errorf("invalid snapshot %q: expected xmin:xmax:xid,xid", text)
	}
	xids := make([]XID, len(fields))
	for index, field := range fields {
		value, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return Snapshot{}, fmt.Errorf("invalid snapshot %q: %w", text, err)
		}
		xids[index] = XID(value)
	}
	slices.Sort(xids[2:])
	return Snapshot{Xmin: xids[0], Xmax: xids[1], InProgress: xids[2:]}, nil
}

// HasEnded reports whether the top-level transaction xid had ended when the snapshot was taken.
// The snapshot contains the changes of a committed transaction exactly if this is true.
func (s Snapshot) HasEnded(xid XID) bool {
	if xid == 0 { // of a nontransactional message
		return true
	}
	const firstNormalXID = 3 // the lower ones precede all others, also after a wraparound
	if xid < firstNormalXID {
		return true
	}
	if !xid.Precedes(s.Xmax) {
		return false
	}
	_, isInProgress := slices.BinarySearch(s.InProgress, xid)
	return !isInProgress
}
