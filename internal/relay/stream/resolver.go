package stream

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/changelog"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

const (
	// resolverCacheSize limits the bytes of the Prepare entries that a resolver keeps in memory.
	resolverCacheSize = 4 << 20
	// totalCacheSize limits those of all resolvers.
	totalCacheSize = 32 << 20
	// cacheEntryOverhead estimates the memory of a cached entry apart from its messages.
	cacheEntryOverhead = 100
)

// resolver converts a Prepare entry and its CommitPrepared entry into one Commit entry at the
// position of the latter, and omits rolled-back transactions. It works on log messages, so the
// transaction is filtered by the schema at its commit. A Prepare entry that is not in the cache is
// read from the log again. If the log no longer has it, the verdict's ChangedTables message replaces its contents.
type resolver struct {
	ctx           context.Context
	log           logSource
	output        OutputBuffer
	maxOutputSize int
	retention     *prepareRetention // nil if the heartbeats reach no applier
	// CanCopyAnyTable makes a verdict without a ChangedTables message stand for changes of all tables.
	CanCopyAnyTable bool

	Header         entry.Header  // of the open entry
	changedTables  []byte        // its ChangedTables message; empty if it has none
	rejectingState *schema.State // of a verdict's Prepare entry; see prepareRetention

	// cache maps the LSN of a Prepare entry to its contents without Table messages. A Schema message
	// empties it, because it discards the descriptors to which those contents refer.
	cache       map[pg.LSN][]byte
	cachedSize  int
	contents    []byte // of the open Prepare entry
	isCacheable bool   // contents is complete
	// rereadTables holds the digests of the Table messages that rereads have passed on since the last Schema message.
	rereadTables map[[sha256.Size]byte]bool
}

func NewResolver(ctx context.Context, log logSource, next MessageHandler) MessageHandler {
	return BuildResolver(ctx, log, next).ProcessMessages
}

func BuildResolver(ctx context.Context, log logSource, next MessageHandler) *resolver {
	return &resolver{ctx: ctx, log: log, output: OutputBuffer{Next: next}, cache: map[pg.LSN][]byte{}, rereadTables: map[[sha256.Size]byte]bool{}}
}

// newOnePhaseHandler returns a MessageHandler that converts the log to the stream of a subscription without two-phase commit.
func (s *Sender) newOnePhaseHandler(ctx context.Context, log logSource, filter *publication.Filter, next MessageHandler) MessageHandler {
	r := BuildResolver(ctx, log, newSkippingFilterHandler(ctx, log, filter, next))
	r.retention = &prepareRetention{log: log, publications: s.Publications, relay: s.Relay, filter: filter, rejectingStates: map[pg.LSN]*schema.State{}}
	filter.CanCopyMissingRows = func() bool { return !s.Relay.MayPeerHave(r.Header.PrepareLSN) }
	return r.ProcessMessages
}

func (r *resolver) ProcessMessages(messages []byte) error {
	r.maxOutputSize = r.log.GetReaderShare(totalBufferSize) / 2
	if err := entry.ForEachMessage(messages, r.processMessage); err != nil {
		return err
	}
	return r.output.Flush()
}

func (r *resolver) processMessage(message entry.Message) error {
	kind := message.GetKind()
	switch kind {
	case entry.MessageTable:
		return r.writeMessage(message)
	case entry.MessageSchema:
		clear(r.cache)
		clear(r.rereadTables)
		r.cachedSize = 0
	case entry.MessageBegin:
		if err := entry.ParseBegin(message, &r.Header); err != nil {
			return err
		}
		r.changedTables = r.changedTables[:0]
		if r.Header.IsVerdict() && r.retention != nil {
			r.rejectingState = r.retention.rejectingStates[r.Header.PrepareLSN]
			delete(r.retention.rejectingStates, r.Header.PrepareLSN)
		}
		if r.Header.Kind == entry.Heartbeat && r.retention != nil && r.retention.isLimited(&r.Header) {
			if err := r.output.Flush(); err != nil {
				return err
			}
			r.Header.PrepareLSN = r.retention.findRetainedLSN(r.ctx, &r.Header)
			message = entry.AppendBegin(nil, &r.Header)
		}
	case entry.MessageChangedTables:
		r.changedTables = append(r.changedTables, message...)
		return nil
	default:
	}

	switch {
	case r.Header.Kind == entry.Prepare:
		r.cacheMessage(message)
		return nil
	case r.Header.Kind == entry.RollbackPrepared:
		r.takeContents(r.Header.PrepareLSN)
		return nil
	case r.Header.Kind == entry.CommitPrepared && kind == entry.MessageBegin:
		commit := r.Header
		commit.Kind = entry.Commit
		return r.output.Write(entry.AppendBegin(nil, &commit))
	case r.Header.Kind == entry.CommitPrepared && kind == entry.MessageEnd:
		if err := r.writePreparedContents(); err != nil {
			return err
		}
	}
	return r.writeMessage(message)
}

func (r *resolver) cacheMessage(message entry.Message) {
	switch kind := message.GetKind(); {
	case kind == entry.MessageBegin:
		r.contents = nil
		r.isCacheable = true
	case !r.isCacheable || r.cachedSize+len(r.contents)+len(message)+cacheEntryOverhead > min(resolverCacheSize, r.log.GetReaderShare(totalCacheSize)):
		r.contents = nil
		r.isCacheable = false
	case kind == entry.MessageEnd:
		r.cache[r.Header.LSN] = r.contents
		r.cachedSize += len(r.contents) + cacheEntryOverhead
	default:
		r.contents = append(r.contents, message...)
	}
}

func (r *resolver) takeContents(prepareLSN pg.LSN) (contents []byte, isCached bool) {
	if contents, isCached = r.cache[prepareLSN]; isCached {
		delete(r.cache, prepareLSN)
		r.cachedSize -= len(contents) + cacheEntryOverhead
	}
	return contents, isCached
}

func (r *resolver) writePreparedContents() error {
	if contents, isCached := r.takeContents(r.Header.PrepareLSN); isCached {
		return entry.ForEachMessage(contents, r.writeMessage)
	}
	if r.Header.PrepareLSN == 0 {
		return fmt.Errorf("the PREPARE of the transaction that commits at %s precedes the change log", r.Header.LSN)
	}
	if r.rejectingState != nil && len(r.changedTables) > 0 {
		tables, err := entry.ParseChangedTables(r.changedTables)
		if err = errors.Join(err, r.output.Flush()); err != nil || r.retention.filter.HasSameRules(r.rejectingState, tables) {
			return err
		}
	}
	err := ReadPrepares(r.ctx, r.log, []pg.LSN{r.Header.PrepareLSN}, NewUnwrapper(NewMessageFilter(r.isNewMessage, func(messages []byte) error {
		return entry.ForEachMessage(messages, r.writeMessage)
	})))
	if len(r.changedTables) == 0 && r.CanCopyAnyTable {
		r.changedTables = entry.AppendChangedTables(r.changedTables, entry.ChangedTables{0})
	}
	if !errors.Is(err, changelog.ErrBelowFloor) || len(r.changedTables) == 0 {
		return err
	}
	r.output.Messages = append(r.output.Messages, r.changedTables...)
	if filterErr := r.output.Flush(); !errors.Is(filterErr, publication.ErrMissingRows) {
		return filterErr
	}
	return err
}

// writeMessage keeps the output within the stream's share of memory.
func (r *resolver) writeMessage(message entry.Message) error {
	if len(r.output.Messages)+len(message) > r.maxOutputSize {
		if err := r.output.Flush(); err != nil {
			return err
		}
	}
	if len(message) > r.maxOutputSize {
		return r.output.Next(message)
	}
	return r.output.Write(message)
}

// isNewMessage spares the filter from parsing all descriptors in force after each reread.
func (r *resolver) isNewMessage(message entry.Message) (bool, error) {
	if message.GetKind() != entry.MessageTable {
		return true, nil
	}
	digest := sha256.Sum256(message)
	if r.rereadTables[digest] {
		return false, nil
	}
	r.rereadTables[digest] = true
	return true, nil
}
