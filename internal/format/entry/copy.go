package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// CopyMode tells what the stream does from the entry that requires a copy until the copy commits.
type CopyMode uint8

// The copy modes.
const (
	// CopyModePause stops the stream before the entry. That entry and all later ones commit with the copy.
	CopyModePause CopyMode = iota
	// CopyModeOmit continues without the table, which is new to the slice.
	CopyModeOmit
	// CopyModeWiden continues with the table's earlier rows and columns, which are among the later ones. For a
	// copy that only an operator has requested, they are the same.
	CopyModeWiden
	// CopyModeExclude is CopyModePause for a table whose changes the applier could not apply in a Copy entry, which must omit them all.
	CopyModeExclude
)

// CopyAlternative tells how an applier can continue without the pause that a CopyRequired message requires.
type CopyAlternative uint8

// The alternatives to a pause. The messages after the CopyRequired message assume that the applier has chosen the alternative.
const (
	NoAlternative CopyAlternative = iota
	// AlternativeRemoveRows means that the row filter has become narrower. The applier can delete CopyRequired.RemovedRows, and prepare
	// the table's prepared transactions again.
	AlternativeRemoveRows
	// AlternativeAcceptDelete means that a verdict commits an UPDATE which may have been prepared as a DELETE, without its
	// MovedRow message. The copy inserts the row again, which is correct if the subscriber's table stores and runs nothing of its own.
	AlternativeAcceptDelete
)

// CopyRequired states that row changes alone no longer keep a table equal to its slice.
type CopyRequired struct {
	Table  schema.TableName
	Reason string
	Mode   CopyMode
	// The remaining fields are zero with NoAlternative.
	Alternative CopyAlternative
	TableID     schema.TableID // of a descriptor that precedes the message
	RemovedRows []schema.Bound // a row is removed if it is within any
}

// AppendCopyRequired appends a CopyRequired message.
func AppendCopyRequired(dst []byte, required CopyRequired) []byte {
	message := codec.AppendBytes(schema.AppendTableName(StartMessage(dst, MessageCopyRequired), required.Table), required.Reason)
	if required.Mode != CopyModePause || required.Alternative != NoAlternative {
		message = codec.AppendInteger(message, required.Mode)
	}
	if required.Alternative != NoAlternative {
		message = codec.AppendInteger(codec.AppendInteger(message, required.Alternative), required.TableID)
		message = codec.AppendList(message, required.RemovedRows, func(dst []byte, bound schema.Bound) []byte { return schema.AppendBound(dst, &bound) })
	}
	return FinishMessage(message, len(dst))
}

// ParseCopyRequired decodes a CopyRequired message.
func ParseCopyRequired(message Message) (CopyRequired, error) {
	return parseBody(message, func(r *codec.Reader) CopyRequired {
		required := CopyRequired{Table: schema.ReadTableName(r), Reason: r.ReadString()}
		if r.HasInput() {
			required.Mode = codec.ReadInteger[CopyMode](r)
		}
		if r.HasInput() {
			required.Alternative = codec.ReadInteger[CopyAlternative](r)
		}
		if required.Alternative != NoAlternative {
			required.TableID = codec.ReadInteger[schema.TableID](r)
			required.RemovedRows = codec.ReadList(r, func(r *codec.Reader) schema.Bound { return *schema.ReadBound(r) })
		}
		return required
	})
}

// PendingCopy is a copy that a subscriber has recorded and not yet committed.
type PendingCopy struct {
	Table schema.TableName
	Mode  CopyMode
	// LSN is that of the first entry that required the copy, or 0 if no entry did.
	LSN pg.LSN
	// IsRequested reports that an operator has permitted the copy to replace any row.
	IsRequested bool
	// IsCancelable reports that only the applier's check of the table's files has required the copy. It is not sent to a relay.
	IsCancelable bool
}

// IsPaused reports whether the stream is held for the copy.
func (p PendingCopy) IsPaused() bool { return p.Mode == CopyModePause || p.Mode == CopyModeExclude }

// PrepareEffect tells how a copy affects a transaction that is prepared at the copy's position.
type PrepareEffect uint8

// The effects of a copy on a prepared transaction.
const (
	// PrepareUnaffected means that the subscriber has received the transaction, and needs nothing more of it.
	PrepareUnaffected PrepareEffect = iota
	// PrepareOverlapping means that it changes a copied table, with the rows that the subscriber has received.
	PrepareOverlapping
	// PrepareChanged means that the subscriber has received none of its rows, or different ones.
	PrepareChanged
)

// UnresolvedPrepare is a Prepare entry whose verdict follows a Copy entry.
type UnresolvedPrepare struct {
	LSN    pg.LSN
	Effect PrepareEffect
	// Messages is the whole entry if it only inserts into copied tables, and otherwise empty. Such a
	// transaction needs no copied row, and so can be prepared before the copy commits.
	Messages []byte
}

// SliceRemoval is a table that the entry at LSN has removed from the slice. Transactions that were prepared before keep their rows of it.
type SliceRemoval struct {
	Table     pg.OID
	LSN       pg.LSN
	StoredLSN pg.LSN // as in protocol.TablePosition
}

// RemainingLeaf is a target of the slice that is a partition of Root, which has left the slice.
type RemainingLeaf struct {
	Root   pg.OID `json:"root"`
	Target pg.OID `json:"target"`
}

// CopyStart is the first message of a Copy entry. The entry completes every pending copy.
type CopyStart struct {
	Prepares []UnresolvedPrepare // in LSN order
	// AlteredTables has the results of ListAlteredTables for the entries that a held stream has skipped.
	AlteredTables []schema.TableName
	// Departures has those of the same entries that precede the verdict of an earlier Prepare entry.
	SliceRemovals []SliceRemoval
	// IntersectedTables has the tables whose copies those entries have canceled. Their changes can conflict with outdated rows.
	IntersectedTables []pg.OID
	// OmittedLeaves has the targets with a change that their roots lack, unless the subscriber has those targets below them.
	OmittedLeaves []RemainingLeaf
}

// AppendCopyStart appends a CopyStart message.
func AppendCopyStart(dst []byte, start CopyStart) []byte {
	message := codec.AppendList(StartMessage(dst, MessageCopyStart), start.Prepares, func(dst []byte, prepare UnresolvedPrepare) []byte {
		return codec.AppendBytes(codec.AppendInteger(codec.AppendInteger(dst, prepare.LSN), prepare.Effect), prepare.Messages)
	})
	message = codec.AppendList(codec.AppendList(message, start.AlteredTables, schema.AppendTableName), start.SliceRemovals, func(dst []byte, sliceRemoval SliceRemoval) []byte {
		return codec.AppendInteger(codec.AppendInteger(codec.AppendInteger(dst, sliceRemoval.Table), sliceRemoval.LSN), sliceRemoval.StoredLSN)
	})
	message = codec.AppendList(codec.AppendList(message, start.IntersectedTables, codec.AppendInteger), start.OmittedLeaves, func(dst []byte, leaf RemainingLeaf) []byte {
		return codec.AppendInteger(codec.AppendInteger(dst, leaf.Root), leaf.Target)
	})
	return FinishMessage(message, len(dst))
}

// ParseCopyStart decodes a CopyStart message. The result aliases the message.
func ParseCopyStart(message Message) (CopyStart, error) {
	return parseBody(message, func(r *codec.Reader) CopyStart {
		return CopyStart{Prepares: codec.ReadList(r, func(r *codec.Reader) UnresolvedPrepare {
			return UnresolvedPrepare{LSN: codec.ReadInteger[pg.LSN](r), Effect: codec.ReadInteger[PrepareEffect](r), Messages: r.ReadBytes()}
		}), AlteredTables: codec.ReadList(r, schema.ReadTableName), SliceRemovals: codec.ReadList(r, func(r *codec.Reader) SliceRemoval {
			return SliceRemoval{Table: codec.ReadInteger[pg.OID](r), LSN: codec.ReadInteger[pg.LSN](r), StoredLSN: codec.ReadInteger[pg.LSN](r)}
		}), IntersectedTables: codec.ReadList(r, codec.ReadInteger[pg.OID]), OmittedLeaves: codec.ReadList(r, func(r *codec.Reader) RemainingLeaf {
			return RemainingLeaf{Root: codec.ReadInteger[pg.OID](r), Target: codec.ReadInteger[pg.OID](r)}
		})}
	})
}
