package target

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/format/schema"
)

// A catalog query is written for one table, but runs once for all. Initializing its plan costs more than its result for a table.

// numberedRow is a row whose first column is the number of its table, from 1.
type numberedRow struct {
	pgx.CollectableRow
	number int
}

func (r *numberedRow) RawValues() [][]byte { return r.CollectableRow.RawValues()[1:] }

func (r *numberedRow) Scan(destinations ...any) error {
	return r.CollectableRow.Scan(append([]any{&r.number}, destinations...)...)
}

// queueForEach runs sql for each pair of texts, which become its parameters $1 and $2 with the given types. It
// calls addRow with the index of the pair.
func queueForEach[T any](batch *pgx.Batch, sql string, types [2]string, texts [2][]string, addRow func(int, T)) {
	if len(texts[0]) == 0 {
		return
	}
	sql = fmt.Sprintf(`SELECT listed.table_number, result.* FROM (
		SELECT pg_catalog.unnest($1::text[])::%s, pg_catalog.unnest($2::text[])::%s, pg_catalog.generate_subscripts($1::text[], 1) OFFSET 0
	) listed(first_parameter, second_parameter, table_number), LATERAL (%s OFFSET 0) result`,
		types[0], types[1], strings.NewReplacer("$1", "listed.first_parameter", "$2", "listed.second_parameter").Replace(sql))
	batch.Queue(sql, texts[0], texts[1]).Query(func(rows pgx.Rows) error {
		for numbered := (&numberedRow{CollectableRow: rows}); rows.Next(); {
			row, err := pgx.RowToStructByPos[T](numbered)
			if err != nil {
				return err
			}
			addRow(numbered.number-1, row)
		}
		return nil
	})
}

// queueRelations calls setRelation with the index of each table that exists.
func queueRelations(batch *pgx.Batch, names []schema.TableName, setRelation func(int, relationRow)) {
	var texts [2][]string
	for _, name := range names {
		texts = [2][]string{append(texts[0], name.Namespace), append(texts[1], name.Name)}
	}
	queueForEach(batch, relationSQL, [2]string{"name", "name"}, texts, setRelation)
}

// queueTableRows runs sql for each existing table for which getDestination is not nil, with its OID as $1 and its MemberOIDs as $2.
func queueTableRows[T any](batch *pgx.Batch, sql string, definitions []*definition, getDestination func(*definition) *[]T) {
	var texts [2][]string
	var destinations []*[]T
	for _, d := range definitions {
		if destination := getDestination(d); destination != nil && d.relation.OID != 0 {
			members := strings.ReplaceAll(strings.Trim(fmt.Sprintf("%d", d.relation.MemberOIDs), "[]"), " ", ",")
			texts = [2][]string{append(texts[0], fmt.Sprintf("%d", d.relation.OID)), append(texts[1], "{"+members+"}")}
			destinations = append(destinations, destination)
		}
	}
	queueForEach(batch, sql, [2]string{"oid", "oid[]"}, texts, func(index int, row T) { *destinations[index] = append(*destinations[index], row) })
}

func selectIf[T any](condition bool, destination *T) *T {
	if condition {
		return destination
	}
	return nil
}
