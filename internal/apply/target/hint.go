package target

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
)

const (
	// hintMask limits the TID hints of one backend. PostgreSQL 15 sorts all settings to add one.
	hintMask = "(SELECT CASE WHEN pg_catalog.current_setting('server_version_num')::int < 160000 THEN 511 ELSE 16383 END)"
	// minHintedScanTime is the duration of an index scan from which its result becomes a hint.
	minHintedScanTime = "60 microseconds"
)

// buildHintedLookup returns a query for the ctid that indexScan finds, which avoids that scan for hot rows.
//
// While pruning is blocked, a hot row has thousands of versions. Once VACUUM has freed earlier pages, the newest
// no longer has the highest ctid, and an index scan in either direction visits most of them. So each backend
// keeps the results of its slow scans in custom settings, by a hash of the key, and currtid2 follows the update
// chain from there. A hint may be stale or belong to another row or table; it counts only if it leads to a
// visible row with the key. See journal/decisions/hot-rows-without-pruning.md.
func (b *builder) buildHintedLookup(indexScan string) string {
	relation := pg.QuoteLiteral(b.shape.partition.name)
	hashInputs := []string{relation}
	for _, index := range b.Key {
		hashInputs = append(hashInputs, b.oldValues[index])
	}
	// Each OFFSET 0 makes the server evaluate its subquery once, and before the next.
	start := fmt.Sprintf(`SELECT pg_catalog.concat('pgfanout.tid_hint_', pg_catalog.hashtext(pg_catalog.concat(%s) COLLATE "C") & %s) AS name, `+
		`pg_catalog.clock_timestamp() + interval '%s' AS deadline OFFSET 0`, strings.Join(hashInputs, ", ' ', "), hintMask, minHintedScanTime)
	const hint = `nullif(pg_catalog.current_setting(h.name, true), '')::pg_catalog.tid`
	// currtid2 fails for a block beyond the end of the relation.
	endTID := fmt.Sprintf(`(SELECT pg_catalog.format('(%%s,0)', pg_catalog.pg_relation_size(%s) / pg_catalog.current_setting('block_size')::int)::pg_catalog.tid)`, relation)
	followed := fmt.Sprintf(`SELECT h.*, CASE WHEN %s < %s THEN pg_catalog.currtid2(%s, %[1]s) END AS latest_tid FROM (%[4]s) h OFFSET 0`,
		hint, endTID, relation, start)
	checked := fmt.Sprintf(`SELECT h.*, CASE WHEN h.latest_tid IS NOT NULL THEN (SELECT t.ctid FROM %s t WHERE t.ctid = h.latest_tid AND (%s) IS TRUE) END `+
		`AS hinted_tid FROM (%s) h OFFSET 0`, b.name, b.getKeyCondition(), followed)
	found := fmt.Sprintf(`SELECT h.*, coalesce(h.hinted_tid, (%s)) AS tid FROM (%s) h OFFSET 0`, indexScan, checked)
	return fmt.Sprintf(`SELECT CASE WHEN h.hinted_tid IS NOT NULL OR h.tid IS NOT NULL AND pg_catalog.clock_timestamp() > h.deadline `+
		`THEN pg_catalog.set_config(h.name, h.tid::pg_catalog.text, false)::pg_catalog.tid ELSE h.tid END FROM (%s) h`, found)
}
