package stream

import (
	"context"
	"reflect"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// Switch is a change of a subscription's publications. Every cursor of its stream inserts a Commit entry from LSN to LSN + 1, with
// entry.SwitchXID and a Schema message, and converts the earlier states by publication.ViewPublications.
type Switch struct {
	entry.SwitchID
	Timeline pg.TimelineID
	Previous []string // the publications up to LSN, in the server encoding
}

// SetSwitches takes ascending switches that end with the present Publications.
func (s *Sender) SetSwitches(switches []Switch) {
	var earlier []string
	for _, current := range switches {
		earlier = append(earlier, current.Previous...)
	}
	s.switches = switchList{names: publication.AddAliases(s.Publications, earlier), remaining: switches}
	s.Publications = s.switches.names
}

// switchList has the switches that follow a position.
type switchList struct {
	names     []string // Sender.Publications
	remaining []Switch
}

// skipTo returns the list without the switches whose entries end at or below lsn.
func (l switchList) skipTo(lsn pg.LSN) switchList {
	for len(l.remaining) > 0 && l.remaining[0].LSN < lsn {
		l.remaining = l.remaining[1:]
	}
	return l
}

// viewPublications converts the publications of a logged state at the position.
func (l switchList) viewPublications(all []schema.Publication) []schema.Publication {
	if len(l.remaining) == 0 {
		return all
	}
	return publication.ViewPublications(all, l.names, l.remaining[0].Previous)
}

// logReader is a reader of the log at the position of switches.
type logReader struct {
	*changelog.Reader
	switches switchList
}

// GetState is that of changelog.Reader, under the publications of the position.
func (r logReader) GetState() *schema.State {
	state := r.Reader.GetState()
	if len(r.switches.remaining) > 0 {
		state = new(*state)
		state.Publications = r.switches.viewPublications(state.Publications)
	}
	return state
}

// precedesSwitch reports whether the log after the cursor differs from the stored one.
func (c *cursor) precedesSwitch() bool { return len(c.Reader.switches.remaining) > 0 }

// readBeforeSwitch is read for a cursor that precedes a switch.
func (c *cursor) readBeforeSwitch(ctx context.Context, limit pg.LSN) ([]byte, error) {
	next := c.Reader.switches.remaining[0]
	messages, err := c.readStored(ctx, min(limit, next.LSN))
	if messages != nil {
		return c.Reader.switches.convertMessages(messages)
	} else if err != nil || limit <= next.LSN {
		return nil, err
	}
	// The Schema message discards all descriptors, which a new reader repeats.
	if err = c.releaseBuffer(); err != nil {
		return nil, err
	}
	previous := c.Reader
	if err = c.openReader(ctx, next.LSN+1); err != nil {
		return nil, err
	}
	previous.Close()
	header := entry.Header{Kind: entry.Commit, Timeline: next.Timeline, XID: entry.SwitchXID, LSN: next.LSN, EndLSN: next.LSN + 1, Time: next.Time}
	change := schema.Change{Publications: c.Reader.GetState().Publications, HasOrigins: true}
	return entry.AppendEnd(entry.AppendSchema(entry.AppendBegin(nil, &header), &change)), nil
}

// convertMessages returns messages with the publications of each Schema message converted.
func (l switchList) convertMessages(messages []byte) ([]byte, error) {
	var converted []byte
	copiedSize, offset := 0, 0
	err := entry.ForEachMessage(messages, func(message entry.Message) error {
		if offset += len(message); message.GetKind() != entry.MessageSchema {
			return nil
		}
		change, err := entry.ParseSchema(message)
		if err == nil {
			change.Publications = l.viewPublications(change.Publications)
			converted = entry.AppendSchema(append(converted, messages[copiedSize:offset-len(message)]...), change)
			copiedSize = offset
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case converted == nil:
		return messages, nil
	default:
		return append(converted, messages[copiedSize:]...), nil
	}
}

// FindSwitchLSN returns the LSN of a Switch to publications, at or above minLSN. If those have changed since minLSN, it is near the log's end instead.
// writeWAL makes the log grow, whose end must pass the result.
func FindSwitchLSN(ctx context.Context, log *changelog.Log, publications []string, minLSN pg.LSN, writeWAL func(context.Context) error) (pg.LSN, error) {
	stored := &Sender{Log: log, KeepsPartitions: true}
	endLSN := max(minLSN, log.GetEnd().LSN)
	var selected [2][]schema.Publication
	for index, lsn := range []pg.LSN{minLSN, endLSN} {
		state, err := stored.ReadState(ctx, lsn)
		if err == nil && index == 1 {
			err = publication.CheckPublications(state, publications)
		}
		if err != nil {
			return 0, err
		}
		selected[index] = slices.DeleteFunc(slices.Clone(state.Publications), func(other schema.Publication) bool { return !slices.Contains(publications, other.Name) })
	}
	if !reflect.DeepEqual(selected[0], selected[1]) {
		minLSN = endLSN
	}
	if err := writeWAL(ctx); err != nil {
		return 0, err
	}
	return findGap(ctx, stored.GetLogSource(), minLSN)
}

// findGap returns the first LSN from lsn on at which a switch overlaps no entry.
func findGap(ctx context.Context, log logSource, lsn pg.LSN) (pg.LSN, error) {
	log.keepsRowBlocks = true
	source, err := OpenCursor(ctx, log, lsn)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	isFound := false
	observeEntries := NewSelector(func(header *entry.Header) bool {
		if isFound = isFound || header.LSN > lsn+1; !isFound && header.Kind != entry.Heartbeat {
			lsn = header.EndLSN
		}
		return false
	}, func([]byte) error { return nil })
	for !isFound {
		messages, err := source.read(ctx, NoLimit)
		if err == nil {
			err = observeEntries(messages)
		}
		if err != nil {
			return 0, err
		}
	}
	return lsn, nil
}
