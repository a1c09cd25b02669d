package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// ObjectClass is the system catalog of an object of the subscriber.
type ObjectClass struct{ column, aliasType string }

// The classes of the objects that a subscription can own.
var (
	ClassRelation = ObjectClass{"table_oid", "regclass"} // tables and indexes
	ClassType     = ObjectClass{"type_oid", "regtype"}
)

// ObjectState is the relation of a subscription to an object of its subscriber.
type ObjectState string

const (
	// ObjectLocal is the state of an object that belongs to the subscriber.
	ObjectLocal ObjectState = ""
	// ObjectCreated is the state of an object that the subscription has created.
	ObjectCreated ObjectState = "created"
	// ObjectProvided is the state of an object that an operator has handed to the subscription.
	ObjectProvided ObjectState = "provided"
	// ObjectRetired is the state of an owned object after its counterpart was dropped or has left the slice.
	// The subscription may only rename it.
	ObjectRetired ObjectState = "retired"
)

// Ownership is what a subscription has recorded about one object. It follows the object's OID, also through
// a dump and restore. The zero value describes a local object.
type Ownership struct {
	State ObjectState
	// PublisherOID identifies the publisher's object that this one follows. It is 0 if that is not yet known.
	PublisherOID pg.OID
}

// IsOwned reports whether the subscription may alter the object.
func (o Ownership) IsOwned() bool { return o.State == ObjectCreated || o.State == ObjectProvided }

// ReadOwnerships returns the records of the objects that are not local. A table in pgfanout.replicated_tables
// without another record is provided.
func (s *Store) ReadOwnerships(ctx context.Context, class ObjectClass, oids ...pg.OID) (map[pg.OID]Ownership, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT listed, state, publisher_oid FROM unnest($2::oid[]) listed, LATERAL (
		SELECT id, state, publisher_oid FROM pgfanout.owned_objects WHERE subscription_id = $1 AND `+class.column+` = listed
		UNION ALL SELECT 0, 'provided', 0 FROM pgfanout.replicated_tables WHERE subscription_id = $1 AND table_oid = listed AND $3
		ORDER BY id DESC LIMIT 1) latest`, s.ID, oids, class == ClassRelation)
	ownerships := map[pg.OID]Ownership{}
	var oid pg.OID
	var ownership Ownership
	_, err := pgx.ForEachRow(rows, []any{&oid, &ownership.State, &ownership.PublisherOID}, func() error {
		ownerships[oid] = ownership
		return nil
	})
	return ownerships, err
}

// RecordOwnership records ownership for an object.
func (s *Store) RecordOwnership(ctx context.Context, class ObjectClass, oid pg.OID, ownership Ownership) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.owned_objects (subscription_id, "+class.column+", state, publisher_oid) VALUES ($1, $2::oid, $3, $4)",
		s.ID, oid, ownership.State, ownership.PublisherOID)
	return err
}

// RetireTable records ObjectRetired in a subtransaction of the current transaction, for pgfanout.has_later_rows.
func (s *Store) RetireTable(ctx context.Context, table, publisherOID pg.OID) error {
	_, err := s.Conn.Exec(ctx, "SAVEPOINT retirement")
	if err == nil {
		err = s.RecordOwnership(ctx, ClassRelation, table, Ownership{State: ObjectRetired, PublisherOID: publisherOID})
	}
	if err == nil {
		_, err = s.Conn.Exec(ctx, "RELEASE retirement")
	}
	return err
}

// RetireTableAtUnknownTime is RetireTable for a table that has left the slice earlier, so that any row may be later.
func (s *Store) RetireTableAtUnknownTime(ctx context.Context, table, publisherOID pg.OID) error {
	_, err := s.Conn.Exec(ctx, "INSERT INTO pgfanout.owned_objects (subscription_id, table_oid, state, publisher_oid, xid) VALUES ($1, $2::oid, $3, $4, '0')",
		s.ID, table, ObjectRetired, publisherOID)
	return err
}

// RecordRetirementWriters must follow calls of RetireTable, outside a subtransaction. Unlike a snapshot, pg_locks includes
// the running subtransactions, and identifies the prepared transactions, which write no more rows.
func (s *Store) RecordRetirementWriters(ctx context.Context) error {
	_, err := s.Conn.Exec(ctx, `INSERT INTO pgfanout.retirement_writers VALUES (pg_catalog.pg_current_xact_id(), ARRAY(SELECT transactionid FROM pg_catalog.pg_locks
		WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND pid <> pg_catalog.pg_backend_pid()))`)
	return err
}

// GetOwnershipSQL returns the statement that records ownership for the object that has sqlName when it runs. It does
// nothing if there is none. With ObjectProvided, it is also the repair SQL with which an operator hands an object over.
func (id ID) GetOwnershipSQL(class ObjectClass, sqlName string, ownership Ownership) string {
	return fmt.Sprintf("INSERT INTO pgfanout.owned_objects (subscription_id, %s, state, publisher_oid) "+
		"SELECT %d, object, %s, %d FROM pg_catalog.to_%s(%s) object WHERE object IS NOT NULL",
		class.column, id, pg.QuoteLiteral(string(ownership.State)), ownership.PublisherOID, class.aliasType, pg.QuoteLiteral(sqlName))
}

// GetIndexRetirementSQL returns the statement that retires the relation sqlName if that is a non-unique index of table.
func (id ID) GetIndexRetirementSQL(table pg.OID, sqlName string) string {
	return fmt.Sprintf("INSERT INTO pgfanout.retired_indexes SELECT %d, indrelid, indexrelid FROM pg_catalog.pg_index "+
		"WHERE indexrelid = pg_catalog.to_regclass(%s) AND indrelid = %d AND NOT indisunique", id, pg.QuoteLiteral(sqlName), table)
}

// isRetiredIndexSQL is the condition that the subscription $1 has retired the index of a row of pg_index.
const isRetiredIndexSQL = "EXISTS (SELECT FROM pgfanout.retired_indexes WHERE (subscription_id, table_oid, index_oid) = ($1, indrelid, indexrelid) OFFSET 0)"

// SelectRetiredIndexes returns those of oids that GetIndexRetirementSQL has recorded.
func (s *Store) SelectRetiredIndexes(ctx context.Context, oids []pg.OID) (retiredOIDs []pg.OID, err error) {
	err = s.Conn.QueryRow(ctx, "SELECT ARRAY(SELECT indexrelid FROM pg_index WHERE indexrelid = ANY ($2) AND "+isRetiredIndexSQL+")", s.ID, oids).Scan(&retiredOIDs)
	return retiredOIDs, err
}

// GetTableClaimSQL returns the statement that makes a table the counterpart of a table of the publisher, unless it already is.
func (id ID) GetTableClaimSQL(name schema.TableName, publisherOID pg.OID) string {
	return id.GetOwnershipSQL(ClassRelation, name.Quote(), Ownership{State: ObjectProvided, PublisherOID: publisherOID}) + fmt.Sprintf(
		" AND (SELECT state <> 'retired' AND publisher_oid = %d FROM pgfanout.get_ownership(%d, object)) IS NOT TRUE",
		publisherOID, id)
}

// ListRetiredIndexes returns, as SQL, the indexes of table and of its ancestors and partitions that the publisher has dropped. It locks no table.
func (s *Store) ListRetiredIndexes(ctx context.Context, table pg.OID) (names []string, err error) {
	err = s.Conn.QueryRow(ctx, sqlconn.FormatTreeClause("$2::oid")+`
		SELECT ARRAY(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
			WHERE indrelid = ANY (ARRAY(TABLE tree UNION SELECT pg_partition_ancestors($2::oid)::oid)) AND NOT relispartition
				AND `+isRetiredIndexSQL+` ORDER BY 1)`, s.ID, table).Scan(&names)
	return names, err
}
