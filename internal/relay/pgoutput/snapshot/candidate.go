package snapshot

import (
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// candidate is a snapshot, and its comparison with the commits so far.
type candidate struct {
	name string
	xids pg.Snapshot
	// visibleLSN is that of the last commit in the snapshot, or 0.
	visibleLSN pg.LSN
	// invisibleLSN is that of the first commit outside the snapshot, or else the end of the log.
	invisibleLSN pg.LSN
}

func (c *candidate) isExact() bool { return c.visibleLSN < c.invisibleLSN }

type candidateList []candidate

// observeMessage takes the messages of the log in order, and keeps the header of their entry in header.
func (l candidateList) observeMessage(header *entry.Header, message entry.Message) error {
	switch message.GetKind() {
	case entry.MessageBegin:
		err := entry.ParseBegin(message, header)
		if err == nil && (header.Kind == entry.Commit || header.Kind == entry.CommitPrepared) && header.XID >= pg.FirstNormalXID {
			l.observeCommit(header.XID, header.LSN)
		}
		return err
	case entry.MessageOmitted:
		// No stream has these commits, so a snapshot in which their table is published must contain them.
		omitted, err := entry.ParseOmitted(message)
		for _, xid := range omitted.XIDs {
			for index := range l {
				if !l[index].xids.HasEnded(xid) {
					l[index].invisibleLSN = min(l[index].invisibleLSN, header.LSN)
				}
			}
		}
		return err
	default:
		return nil
	}
}

func (l candidateList) observeCommit(xid pg.XID, lsn pg.LSN) {
	for index := range l {
		if current := &l[index]; current.xids.HasEnded(xid) {
			current.visibleLSN = lsn
		} else {
			current.invisibleLSN = min(current.invisibleLSN, lsn)
		}
	}
}
