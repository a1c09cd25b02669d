package store

import (
	"pgfanout/internal/base/pg"
)

const (
	lockFence = iota
	lockSequence
	lockPrepare
	lockPreparing
	lockGroup
	// lockOmittedParent, without a subscription ID, marks a transaction in which pgfanout.lock_partition_parent has omitted a table's lock.
	lockOmittedParent
	// lockDetached, with an epoch, marks a connection that outlasts the sessions of that applier; see Store.Detach.
	lockDetached
	lockKindBits  = 3
	lockValueBits = 53
	lockValueMask = 1<<lockValueBits - 1
	// lsnAlignment is the alignment of WAL records, by which an LSN is divided to fit a lock key.
	lsnAlignment = 8
	// installLockKey serializes the creation of the schema and of subscription rows.
	installLockKey = 3<<lockValueBits | 0x706766616e6f
)

func (id ID) getLockKey(kind, value int64) int64 {
	return int64(id)<<(lockValueBits+lockKindBits) | kind<<lockValueBits | value
}

func (id ID) getPrepareLockKey(lsn pg.LSN) int64 {
	return id.getLockKey(lockPrepare, int64(lsn/lsnAlignment))
}

func (id ID) getGroupLockKey(lsn pg.LSN) int64 {
	return id.getLockKey(lockGroup, int64(lsn/lsnAlignment))
}

func (id ID) getPreparingLockKey(lsn pg.LSN) int64 {
	return id.getLockKey(lockPreparing, int64(lsn/lsnAlignment))
}

const (
	advisoryLockCondition = `l.locktype = 'advisory' AND l.objsubid = 1
		AND l.database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())`
	lockKeyExpression = `(l.classid::int8 << 32 | l.objid::int8)`
	lockTagExpression = `(l.locktype, l.database, l.relation, l.page, l.tuple, l.virtualxid, l.transactionid, l.classid, l.objid, l.objsubid)::text`
)

// MarkInDoubtSQL makes pgfanout.lock_partition_parent take no lock in the current transaction.
const MarkInDoubtSQL = "SET LOCAL pgfanout.is_in_doubt = on"
