package majorupgrade

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/decode/catalog"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/relay/hosts"
	"pgfanout/internal/relay/ingest"
)

// ErrMissingWAL reports that the new cluster has removed the start of its WAL, so that any table may have changed.
var ErrMissingWAL = errors.New("the new cluster has removed the WAL that it wrote first after pg_upgrade")

// Evidence tells what has happened on the new cluster between pg_upgrade and the bootstrap. The zero value proves nothing.
type Evidence struct {
	// UnchangedTables has the tables whose rows are those of the old cluster.
	UnchangedTables map[pg.OID]bool
	// restored has the catalog rows that are still as pg_upgrade wrote them.
	restored map[catalogRow]bool
	// messagePrefixes has those of the logical messages that the change log lacks.
	messagePrefixes map[string]bool
}

// catalogRow identifies a row whose OID or node tree pg_upgrade does not keep.
type catalogRow struct {
	Catalog     string
	OID         pg.OID // of a constraint or a default; of the table for pg_inherits and pg_publication_rel
	Publication string
}

// FindFirstSegment returns the start of the WAL of primary that follows shutdownLSN.
func FindFirstSegment(ctx context.Context, primary hosts.Primary, shutdownLSN pg.LSN) (pg.LSN, error) {
	segmentSize := pg.LSN(primary.Status.SegmentSize)
	for lsn := primary.Status.RedoLSN - primary.Status.RedoLSN%segmentSize; lsn >= shutdownLSN; lsn -= segmentSize {
		timeline, _ := primary.History.FindSegmentFiles(lsn, primary.Status.SegmentSize)
		stream, err := primary.StartWALStream(ctx, timeline, lsn)
		var start [wal.SegmentStartSize]byte
		if err == nil {
			_, err = io.ReadFull(stream, start[:])
			stream.Close()
		}
		if err != nil || wal.IsFirstSegment(start) {
			return lsn, classifyError(err)
		}
	}
	return 0, fmt.Errorf("the WAL of publisher %s does not start after the shutdown at %s", primary.Host, shutdownLSN)
}

func classifyError(err error) error {
	if sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedFile) {
		return fmt.Errorf("%w: %s", ErrMissingWAL, err.Error())
	}
	return err
}

// CollectEvidence reads all WAL of the new cluster that the decoder of bootstrap will not output. It uses the Store and the Primary of options.
func CollectEvidence(ctx context.Context, options ingest.Options, bootstrap *catalog.Bootstrap) (evidence Evidence, err error) {
	startLSN, err := FindFirstSegment(ctx, options.Primary, options.Primary.Status.Upgrade.Shutdown.LSN)
	if err != nil {
		return Evidence{}, err
	}
	var firstXID pg.XID
	var parseErr error
	changedFiles := map[wal.RelFileLocator]bool{}
	evidence.messagePrefixes = map[string]bool{}
	err = ingest.ReadRecords(ctx, options, startLSN, bootstrap.ConsistentLSN, func(records []wal.Record) {
		for index := range records {
			if firstXID == 0 && parseErr == nil {
				firstXID, parseErr = wal.ParseNextXID(&records[index]) // the first record is the checkpoint of pg_resetwal
			}
			if file, isFound := records[index].FindChangedFile(); isFound && file.Database == bootstrap.Database {
				changedFiles[file] = true
			}
			if record := &records[index]; record.ResourceManager == wal.ManagerMessage && parseErr == nil {
				var message wal.Message
				if parseErr = message.Parse(record); message.IsFromApplication(bootstrap.Database) {
					evidence.messagePrefixes[string(message.Prefix)] = true
				}
			}
		}
	})
	if err = errors.Join(classifyError(err), parseErr); err != nil {
		return Evidence{}, err
	}
	evidence.UnchangedTables = map[pg.OID]bool{}
	for oid := range bootstrap.Mirror.GetState().Relations.All() {
		evidence.UnchangedTables[oid] = true
	}
	// A file that no relation has any longer does not matter, because the creation of its successor is in this WAL too.
	for file := range changedFiles {
		if relation, err := bootstrap.Mirror.Resolve(file, 0); err == nil {
			delete(evidence.UnchangedTables, relation.OID)
		}
	}
	evidence.restored, err = readRestoredRows(ctx, options.Primary, bootstrap, firstXID)
	return evidence, err
}

// readRestoredRows returns the rows that were written before firstXID. It runs after the bootstrap, which therefore has each of them.
func readRestoredRows(ctx context.Context, primary hosts.Primary, bootstrap *catalog.Bootstrap, firstXID pg.XID) (map[catalogRow]bool, error) {
	const query = `
		SELECT 'pg_constraint', oid, '' FROM pg_constraint WHERE age(xmin) > age($1::xid)
		UNION ALL SELECT 'pg_attrdef', oid, '' FROM pg_attrdef WHERE age(xmin) > age($1::xid)
		UNION ALL SELECT 'pg_inherits', inhrelid, '' FROM pg_inherits WHERE age(xmin) > age($1::xid)
		UNION ALL SELECT 'pg_publication_rel', prrelid, pubname::text FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
			WHERE least(age(r.xmin), age(p.xmin)) > age($1::xid)`
	conn, err := primary.Host.Connect(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer sqlconn.Close(conn)
	if err := sqlconn.SetEncoding(ctx, conn, bootstrap.Mirror.GetState().Database.Encoding); err != nil {
		return nil, err
	}
	restored := map[catalogRow]bool{}
	var row catalogRow
	rows, _ := conn.Query(ctx, query, uint32(firstXID))
	if _, err = pgx.ForEachRow(rows, []any{&row.Catalog, (*uint32)(&row.OID), &row.Publication}, func() error {
		restored[row] = true
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read the catalog rows that pg_upgrade has written: %w", err)
	}
	return restored, nil
}
