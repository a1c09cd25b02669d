package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// replicationOriginOID is that of the shared catalog pg_replication_origin.
const replicationOriginOID pg.OID = 6000

// ReplicationOrigins follows the names in pg_replication_origin. It is no part of a Mirror, because any database can change that
// catalog. It needs only the INSERT records, whatever their outcome: an origin is never renamed, and cannot be dropped while a session
// uses it. The zero value is not loaded, and follows nothing.
type ReplicationOrigins struct {
	fileNode pg.OID
	names    map[pg.OriginID]string
}

// LoadReplicationOrigins reads the present names. Observe may then receive earlier records, and leaves the names correct from the present on.
func LoadReplicationOrigins(ctx context.Context, conn *pgx.Conn) (ReplicationOrigins, error) {
	origins := ReplicationOrigins{names: map[pg.OriginID]string{}}
	var id pg.OriginID
	var name []byte
	// A name has the encoding of the database that created it, so the server must not convert or check it.
	rows, _ := conn.Query(ctx, `SELECT pg_relation_filenode($1::oid), coalesce(roident::int, 0), textsend(roname)
		FROM (SELECT set_config('client_encoding', 'SQL_ASCII', true)) raw LEFT JOIN pg_replication_origin ON true`, replicationOriginOID) // ForEachRow returns the error
	_, err := pgx.ForEachRow(rows, []any{&origins.fileNode, &id, &name}, func() error {
		if id != 0 {
			origins.names[id] = string(name)
		}
		return nil
	})
	if err != nil {
		return ReplicationOrigins{}, fmt.Errorf("read pg_replication_origin: %w", err)
	}
	return origins, nil
}

// IsLoaded is false for the zero value.
func (o *ReplicationOrigins) IsLoaded() bool { return o.fileNode != 0 }

// GetName returns "" for an unknown origin.
func (o *ReplicationOrigins) GetName(id pg.OriginID) string { return o.names[id] }

// Observe takes each record that has a block of a shared catalog first, or belongs to wal.ManagerRelationMap.
func (o *ReplicationOrigins) Observe(record *wal.Record) error {
	switch {
	case !o.IsLoaded():
	case record.ResourceManager == wal.ManagerRelationMap:
		relationMap, err := wal.ParseRelationMap(record)
		if err == nil && relationMap.Database == 0 {
			o.fileNode = relationMap.FileNodes[replicationOriginOID]
		}
		return err
	case record.ResourceManager == wal.ManagerHeap && record.GetOpcode() == wal.OpcodeInsert && record.Blocks[0].File.FileNode == o.fileNode:
		return o.observeInsert(record)
	}
	return nil
}

func (o *ReplicationOrigins) observeInsert(record *wal.Record) error {
	var insert wal.Insert
	if err := insert.Parse(record); err != nil {
		return err
	}
	file := catalogFile{pages: map[uint32]*page{}}
	if err := file.updatePage(insert.Block, record.EndLSN); err != nil {
		return err
	}
	tuple, err := file.storeTuple(insert.Block, insert.LinePointer, insert.New)
	var reader datum.TupleReader
	if err == nil {
		err = reader.ResetLogged(tuple)
	}
	if err != nil {
		return err
	}
	id, form, err := reader.Next(schema.Storage{Length: 4, Alignment: 4})
	if err != nil || form != datum.FormPlain {
		return err
	}
	name, form, err := reader.Next(schema.Storage{Length: -1, Alignment: 4})
	if form == datum.FormCompressed && err == nil {
		name, err = datum.Decompress(nil, name)
	} else if form != datum.FormPlain {
		name = nil // a name of several kilobytes stays unknown
	}
	o.names[pg.OriginID(binary.LittleEndian.Uint32(id))] = string(name)
	return err
}

// AppendState appends what ReadReplicationOrigins reads.
func (o *ReplicationOrigins) AppendState(dst []byte) []byte {
	return codec.AppendList(codec.AppendInteger(dst, o.fileNode), slices.Sorted(maps.Keys(o.names)), func(dst []byte, id pg.OriginID) []byte {
		return codec.AppendBytes(codec.AppendInteger(dst, id), o.names[id])
	})
}

// ReadReplicationOrigins reverses AppendState.
func ReadReplicationOrigins(r *codec.Reader) ReplicationOrigins {
	origins := ReplicationOrigins{fileNode: codec.ReadInteger[pg.OID](r), names: map[pg.OriginID]string{}}
	for range r.ReadCount() {
		id := codec.ReadInteger[pg.OriginID](r)
		origins.names[id] = r.ReadString()
	}
	return origins
}
