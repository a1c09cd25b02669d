package store

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// LabelRecord identifies the subscriber's enum label that has received the values of a label of the publisher.
type LabelRecord struct {
	OID           pg.OID // of the subscriber's row of pg_enum
	PublisherName string // at the time of RecordLabels
}

// LabelRecords is indexed by the OID of the publisher's row of pg_enum.
type LabelRecords map[pg.OID]LabelRecord

// ReadLabelRecords returns the records of the subscriber's type typeOID.
func (s *Store) ReadLabelRecords(ctx context.Context, typeOID pg.OID) (LabelRecords, error) {
	rows, _ := s.Conn.Query(ctx, `SELECT publisher_oid, label_oid, publisher_name::text FROM pgfanout.label_records
		WHERE subscription_id = $1 AND type_oid = $2::oid AND label_oid IS NOT NULL ORDER BY id + 0`, s.ID, typeOID) // ForEachRow returns the error
	records := LabelRecords{}
	var publisherOID pg.OID
	var record LabelRecord
	_, err := pgx.ForEachRow(rows, []any{&publisherOID, &record.OID, &record.PublisherName}, func() error {
		records[publisherOID] = record
		return nil
	})
	return records, err
}

// RecordLabels makes the labels of the subscriber's type typeOID the counterparts of those of labels that have their names.
func (s *Store) RecordLabels(ctx context.Context, typeOID pg.OID, labels []schema.EnumLabel) error {
	oids, names := make([]pg.OID, len(labels)), make([]string, len(labels))
	for index, label := range labels {
		oids[index], names[index] = label.OID, label.Name
	}
	_, err := s.Conn.Exec(ctx, `INSERT INTO pgfanout.label_records (subscription_id, type_oid, publisher_oid, publisher_name, name)
		SELECT $1, $2::oid, publisher_oid, name, name FROM unnest($3::oid[], $4::text[]::name[]) published (publisher_oid, name)
		WHERE pgfanout.find_label_oid($2::oid, name) IS NOT NULL`, s.ID, typeOID, oids, names)
	return err
}

// UnbindSourceTypes discards the publisher's OIDs of all source types, as ReplacePublisher does, unless publisherOIDs has one of them.
func (s *Store) UnbindSourceTypes(ctx context.Context, publisherOIDs []pg.OID) error {
	_, err := s.Conn.Exec(ctx, `UPDATE pgfanout.source_types SET publisher_oid = 0 WHERE subscription_id = $1 AND publisher_oid <> 0
		AND NOT EXISTS (SELECT FROM pgfanout.source_types WHERE subscription_id = $1 AND publisher_oid = ANY ($2::oid[]))`, s.ID, publisherOIDs)
	return err
}

// ListLabelReaders describes the objects whose definition has a constant of an enum type, or of its array, and the text of label.
// A function whose body is a string has no dependencies, so that text suffices for it.
func (s *Store) ListLabelReaders(ctx context.Context, typeOID pg.OID, label string) (readers []string, err error) {
	literal := "'" + label + "'" // the query gives array elements the same delimiters
	if strings.ContainsAny(label, `{},"'\`) {
		literal = "" // a definition can escape such a label, so every object counts
	}
	err = s.Conn.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT coalesce((SELECT pg_describe_object('pg_class'::regclass, ev_class, 0)
			FROM pg_rewrite r WHERE (r.tableoid, r.oid) = (classid, objid) AND rulename = '_RETURN'), pg_describe_object(classid, objid, objsubid))
		FROM (SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN ($1, (SELECT typarray FROM pg_type WHERE oid = $1)) OFFSET 0) dependents,
			LATERAL (SELECT CASE classid
				WHEN 'pg_rewrite'::regclass THEN pg_get_ruledef(objid)
				WHEN 'pg_trigger'::regclass THEN pg_get_triggerdef(objid)
				WHEN 'pg_proc'::regclass THEN pg_get_function_sqlbody(objid)
				WHEN 'pg_policy'::regclass THEN (SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE oid = objid)
				WHEN 'pg_attrdef'::regclass THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = objid) END) source (definition)
		WHERE strpos(translate(definition, '{},"', repeat(chr(39), 4)), $2) > 0
		UNION SELECT pg_describe_object(p.tableoid, oid, 0) FROM pg_proc p
		WHERE oid >= 16384 AND pronamespace <> 'pgfanout'::regnamespace AND strpos(prosrc, quote_literal($3::text)) > 0
			AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
		ORDER BY 1)`, typeOID, literal, label).Scan(&readers)
	return readers, err
}
