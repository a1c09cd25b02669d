package target

import (
	"fmt"
	"math"
	"slices"

	"pgfanout/internal/base/pg"
)

// KeyedMerge generates the statements that make a table equal to a staging table, in time proportional to the number of pending keys.
// Outside those keys, the two tables must be equal already. Each result is for pgfanout.execute_bulk.
//
// The statements call the table t, the staged rows s, and the pending keys k.
type KeyedMerge struct {
	CopyGenerator
	Rows string // the staging table, or the result of GetConversionSQL
	Keys string // a table from GetKeyTableSQL for Key, after GetPassColumnSQL
	// Pass grows with each reduction. Only the keys from this number on are pending, so that an index skips the removed ones, which no VACUUM can.
	// A key that the last reduction or comparison has left pending has the number Pass, and one that was added since has a higher number.
	Pass int
}

// GetPassColumnSQL returns the statements that complete Keys. A key without a pass stays pending, as those of a Copy entry do.
func (m KeyedMerge) GetPassColumnSQL() string {
	return fmt.Sprintf("ALTER TABLE %s ADD pgfanout_pass pg_catalog.int4 DEFAULT %d; CREATE INDEX ON %[1]s (pgfanout_pass)", m.Keys, math.MaxInt32)
}

// GetAdditionSQL returns the statement that makes the keys of another table from GetKeyTableSQL pending.
func (m KeyedMerge) GetAdditionSQL(keyTable string) string {
	return fmt.Sprintf("INSERT INTO %s SELECT *, %d FROM %s", m.Keys, m.Pass+1, keyTable)
}

// GetPendingQuery returns a query with a row for each pending key. It needs a writer's planner settings.
func (m KeyedMerge) GetPendingQuery() string {
	return fmt.Sprintf("SELECT FROM %s WHERE pgfanout_pass >= %d", m.Keys, m.Pass)
}

// AdvancePass returns the statement that moves the pending keys to the next Pass.
func (m *KeyedMerge) AdvancePass() string {
	previous := m.Pass
	m.DiscardKeys()
	return fmt.Sprintf("UPDATE %s SET pgfanout_pass = %d WHERE pgfanout_pass >= %d", m.Keys, m.Pass, previous)
}

// DiscardKeys leaves none of the keys of GetAdditionSQL and ListComparisonStatements pending.
func (m *KeyedMerge) DiscardKeys() { m.Pass += 2 }

// useLookupsSQL lasts until pgfanout.execute_bulk returns. Neither the pending keys nor uncommitted rows have statistics.
// A hash aggregate would lose the order of the keys, and with it the locality of the lookups.
const useLookupsSQL = "SET LOCAL enable_seqscan = off; SET LOCAL enable_nestloop = on; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; " +
	"SET LOCAL enable_material = off; SET LOCAL enable_hashagg = off;"

// isOwnRowSQL is the condition that the current transaction has written the row t, outside a subtransaction.
const isOwnRowSQL = "t.xmin OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()::pg_catalog.xid"

// defaultCollationSQL is a value of Column.collation.
const defaultCollationSQL = ` COLLATE pg_catalog."default"`

// RunsSubscriberCode reports whether a write of the table can run a trigger, or a default that reads or writes any table.
func (t CopyGenerator) RunsSubscriberCode() bool { return t.HasTriggers() || t.QueryKinds != 0 }

// HasUnpublishedColumns ignores generated columns.
func (t CopyGenerator) HasUnpublishedColumns() bool { return len(t.unpublishedColumns) > 0 }

// formatKeyCondition compares Key in the rows of two aliases. The alias s has the column names of merge.source.
func (t *Table) formatKeyCondition(left, right string) string {
	formatOperand := func(alias string) string {
		if alias == "s" {
			return "s.pgfanout_%[2]d::%[4]s"
		}
		return alias + ".%[1]s::%[4]s"
	}
	return t.formatColumns(t.Key, formatOperand(left)+" %[3]s "+formatOperand(right), " AND ")
}

// keyedStatements is a KeyedMerge whose tables the role of its statements can use.
type keyedStatements struct {
	*merge
	keys      string
	isPending string // the condition for a row k of keys
	// plainSource is merge.source for a statement that writes no row of the table.
	plainSource string
}

// formatScript returns the result of listStatements, within the statements of ShareRows.
func (m KeyedMerge) formatScript(options MergeOptions, listStatements func(keyedStatements) []string) []string {
	return m.ShareRows(func(shared ...string) (statements []string) {
		if m.IsConfined() {
			statements = append(statements, "GRANT INSERT, DELETE ON "+shared[1]+" TO "+m.ownerRole)
		}
		plainSource := "(SELECT " + m.formatAllColumns("%[1]s AS pgfanout_%[2]d") + " FROM " + shared[0] + " s) s"
		return append(statements, listStatements(keyedStatements{newMerge(m.CopyGenerator, shared[0], options), shared[1], fmt.Sprint("k.pgfanout_pass >= ", m.Pass), plainSource})...)
	}, m.Rows, m.Keys)
}

// formatPendingCondition returns the condition that the row of alias has a pending key.
func (s keyedStatements) formatPendingCondition(alias string) string {
	return "EXISTS (SELECT FROM " + s.keys + " k WHERE " + s.isPending + " AND " + s.formatKeyCondition(alias, "k") + ")"
}

func (s keyedStatements) confineLookups(sql string) string {
	return useLookupsSQL + s.ConfineStatement(sql, false)
}

func (s keyedStatements) formatRowEquality() string {
	assigned, fixed := s.splitColumns(true)
	return s.formatEquality(append(assigned, fixed...))
}

// buildReduction removes the pending keys whose rows are equal or absent on both sides. No lookup finds a key with a NULL, so that key stays.
func (s keyedStatements) buildReduction() string {
	return s.confineLookups(fmt.Sprintf(`DELETE FROM %s k WHERE `+s.isPending+` AND pg_catalog.num_nulls(%s) = 0 AND coalesce(
		(SELECT pg_catalog.bool_and(EXISTS (SELECT FROM %s t WHERE %s AND %s OFFSET 0)) FROM %s WHERE %s), NOT EXISTS (SELECT FROM %[3]s t WHERE %[8]s OFFSET 0))`,
		s.keys, s.formatColumns(s.Key, "k.%[1]s", ", "), s.name, s.formatKeyCondition("t", "s"), s.formatRowEquality(), s.plainSource,
		s.formatKeyCondition("s", "k"), s.formatKeyCondition("t", "k")))
}

// formatOwnRowDeletion needs no Saver, because such a row has only staged values and defaults.
func (s keyedStatements) formatOwnRowDeletion() string {
	return "DELETE FROM " + s.name + " t WHERE " + isOwnRowSQL + " AND " + s.formatPendingCondition("t")
}

func (s keyedStatements) buildOwnRowDeletion() string {
	return s.confineLookups(s.formatOwnRowDeletion())
}

// formatAbsenceCondition returns the condition that the table lacks the key of the row of alias.
func (s keyedStatements) formatAbsenceCondition(alias string) string {
	return "NOT EXISTS (SELECT FROM " + s.name + " t WHERE " + s.formatKeyCondition("t", alias) + " OFFSET 0)"
}

// buildInsertion inserts the staged rows that satisfy condition, unless the table has their keys.
func (s keyedStatements) buildInsertion(condition string) string {
	return s.buildQueryInsertion("", "SELECT * FROM "+s.source+" WHERE "+condition+" AND "+s.formatAbsenceCondition("s"))
}

// buildQueryInsertion inserts the result of query, which may use withQueries. It skips a row that conflicts in another
// unique index, as when the stream has changed a row's key after the snapshot. The key of a skipped row is or becomes pending.
//
// The count completes all lookups before the first insertion. Their plan is for the earlier size of each partition, and in an
// empty one may use an index on a part of the key, so each lookup would read all rows that the statement has inserted.
func (s keyedStatements) buildQueryInsertion(withQueries, query string) string {
	sql := fmt.Sprintf("WITH %s %s SELECT * FROM absent WHERE (SELECT pg_catalog.count(*) FROM absent) > 0",
		joinList(withQueries, "absent AS MATERIALIZED ("+query+")"), s.getInsertPrefix())
	if s.HasOtherUniqueIndex && len(s.DeferrableKeys) == 0 && !s.refusesMerge { // PostgreSQL rejects ON CONFLICT beside a deferrable constraint or a rule
		sql += " ON CONFLICT DO NOTHING"
	}
	return s.confineLookups(sql)
}

// RowsPerProgressReport is the mean number of rows between two reports of ListComparisonStatements.
const RowsPerProgressReport = 1000

// ListComparisonStatements reads both tables, and adds the keys that differ to the pending keys. With reportsProgress,
// it calls pgfanout.report_progress for a sample of the rows of either table, and of their join.
func (m KeyedMerge) ListComparisonStatements(reportsProgress bool) []string {
	report := "true"
	if reportsProgress { // the planner expects IS NOT NULL to select nearly all rows, and so still sizes the hash table correctly
		report = fmt.Sprintf("(pg_catalog.random() * %d >= 1 OR pgfanout.report_progress()) IS NOT NULL", RowsPerProgressReport)
	}
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string {
		join := fmt.Sprintf("(SELECT * FROM %s WHERE %s) s FULL JOIN (SELECT %s FROM %s WHERE %[2]s) t ON %[5]s",
			s.plainSource, report, s.formatAllColumns("%[1]s"), s.name, s.formatKeyCondition("t", "s"))
		return []string{s.ConfineStatement(fmt.Sprintf("INSERT INTO %s SELECT %s, %d FROM %s WHERE CASE WHEN %s THEN pg_catalog.num_nulls(%s) > 0 OR NOT %s END",
			s.keys, s.formatColumns(s.Key, "coalesce(s.pgfanout_%[2]d, t.%[1]s)", ", "), m.Pass, join, report,
			s.formatColumns(s.Key, "s.pgfanout_%[2]d, t.%[1]s", ", "), s.formatRowEquality()), false)}
	})
}

// ListStoredKeyStatements adds the key of every row of the table to Keys, which needs no pass here.
func (m KeyedMerge) ListStoredKeyStatements() []string {
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string {
		return []string{s.ConfineStatement(fmt.Sprintf("INSERT INTO %s SELECT %s FROM %s t", s.keys, s.formatColumns(s.Key, "t.%[1]s", ", "), s.name), false)}
	})
}

// GetKeyCopySQL returns the statement that adds the pending keys to another table from GetKeyTableSQL.
func (m KeyedMerge) GetKeyCopySQL(keyTable string) string {
	return fmt.Sprintf("INSERT INTO %s SELECT %s FROM %s WHERE pgfanout_pass >= %d", keyTable, m.formatColumns(m.Key, "%[1]s", ", "), m.Keys, m.Pass)
}

// FormatExclusion returns the condition that keyTable, which is from GetKeyTableSQL and indexed, lacks the key of the row alias of the staging table.
func (m KeyedMerge) FormatExclusion(alias, keyTable string) string {
	return "NOT EXISTS (SELECT FROM " + keyTable + " k WHERE " + m.formatKeyCondition(alias, "k") + " OFFSET 0)"
}

// ListAbsentRowStatements inserts the rows of Rows, which may be a parenthesized query here, whose keys the table lacks.
func (m KeyedMerge) ListAbsentRowStatements() []string {
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string { return []string{s.buildInsertion("true")} })
}

// ListReductionStatements removes the pending keys that need no write. With insertsRows, it first replaces the rows of those keys
// that the current transaction has inserted, and inserts the absent ones. It changes no committed row.
func (m KeyedMerge) ListReductionStatements(insertsRows bool) []string {
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string {
		if !insertsRows {
			return []string{s.buildReduction()}
		}
		return []string{s.buildOwnRowDeletion(), s.buildInsertion(s.formatPendingCondition("s")), s.buildReduction()}
	})
}

// ListEarlyReductionStatements is ListReductionStatements with insertsRows, while the stream writes the table. It inserts an absent row only if
// the previous reduction has found its key differing, and the key was not added since. The stream may have deleted any other, and may insert it again.
func (m KeyedMerge) ListEarlyReductionStatements() []string {
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string {
		keyColumns := s.formatColumns(s.Key, "%[1]s", ", ")
		withQueries := fmt.Sprintf("removed AS (%s RETURNING %s), unchanged AS (SELECT %[2]s FROM %s k WHERE %s GROUP BY %[2]s HAVING pg_catalog.max(pgfanout_pass) = %[5]d)",
			s.formatOwnRowDeletion(), keyColumns, s.keys, s.isPending, m.Pass)
		stagedRow := "LATERAL (SELECT * FROM " + s.source + " WHERE " + s.formatKeyCondition("s", "k") + " OFFSET 0) s"
		query := fmt.Sprintf("SELECT s.* FROM removed k, %s UNION ALL SELECT s.* FROM unchanged k, %[1]s WHERE %s", stagedRow, s.formatAbsenceCondition("k"))
		return []string{s.buildQueryInsertion(withQueries, query), s.buildReduction()}
	})
}

// ListReplacementStatements is for a table whose rows the current transaction has all inserted. It replaces those of the pending keys,
// and removes these keys. It fails with a unique violation if another transaction has inserted one.
func (m KeyedMerge) ListReplacementStatements() []string {
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string {
		return []string{
			s.buildOwnRowDeletion(), s.confineLookups(s.getInsertPrefix() + " SELECT * FROM " + s.source + " WHERE " + s.formatPendingCondition("s")),
			s.confineLookups("DELETE FROM " + s.keys + " k WHERE " + s.isPending + " AND pg_catalog.num_nulls(" + s.formatColumns(s.Key, "k.%[1]s", ", ") + ") = 0"),
		}
	})
}

// HasUnmappedKey reports whether a table from GetUnmappedStagingSQL has the types and collations of Key, so that its index finds a converted row.
func (t CopyGenerator) HasUnmappedKey() bool {
	return !slices.ContainsFunc(t.Key, func(index int) bool {
		column, sourceType := &t.Columns[index], t.Source.Columns[index].Type.GetBaseType()
		return sourceType.OID != column.columnType.OID || sourceType.OID >= pg.FirstNormalOID || isStagedAsText(sourceType) ||
			column.collation != "" && column.collation != defaultCollationSQL
	})
}

// ListOwnRowDeletions deletes the rows that the current transaction has inserted: all, or only those with pending keys.
func (m KeyedMerge) ListOwnRowDeletions(deletesAll bool) []string {
	return m.formatScript(MergeOptions{}, func(s keyedStatements) []string {
		if deletesAll {
			return []string{s.ConfineStatement("DELETE FROM "+s.name+" t WHERE "+isOwnRowSQL, false)}
		}
		return []string{s.buildOwnRowDeletion()}
	})
}

// ListKeyedMergeStatements is ListMergeStatements for the pending keys, which it then reduces. options.IsPairingUnproven must be false.
// It leaves a key pending if an identity column differs, and fails with a unique violation if rows have exchanged unique values.
func (m KeyedMerge) ListKeyedMergeStatements(options MergeOptions) []string {
	return m.formatScript(options, func(s keyedStatements) []string {
		isPaired := s.formatKeyCondition("t", "s") + " AND " + s.formatPendingCondition("t")
		return append(s.listKeyedRemovals(), s.confineLookups(s.buildUpdate(isPaired, true)), s.buildInsertion(s.formatPendingCondition("s")), s.buildReduction())
	})
}

// listKeyedRemovals saves the rows that lose a value, and deletes those that have no staged row.
func (s keyedStatements) listKeyedRemovals() []string {
	isSameKey, isPending := s.formatKeyCondition("t", "s"), s.formatPendingCondition("t")
	return forceLookups(append(s.listOverwriteStatements(isSameKey+" AND "+isPending), s.Saver.ListWriteStatements(s.Table, fmt.Sprintf(
		"DELETE FROM %s t WHERE %s AND NOT EXISTS (SELECT FROM %s WHERE %s OFFSET 0) RETURNING %s", s.name, isPending, s.source, isSameKey, s.formatDeletedRowText()), SaveDeleted)...))
}

// forceLookups modifies and returns statements.
func forceLookups(statements []string) []string {
	for index := range statements {
		statements[index] = useLookupsSQL + statements[index]
	}
	return statements
}

// GetFileListSQL returns a query whose result changes when the table or a partition is truncated, rewritten, attached or detached.
func (t CopyGenerator) GetFileListSQL() string {
	return fmt.Sprintf("SELECT ARRAY(SELECT ROW(member, pg_catalog.pg_relation_filenode(member)) FROM (%s) members ORDER BY member)::text FROM pg_catalog.pg_class c WHERE oid = %s::pg_catalog.regclass",
		membersSQL, pg.QuoteLiteral(t.Source.Name.Quote()))
}
