package ddl

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// KeyState tells what a rewrite has done to the values of a table's key.
type KeyState uint8

// The states of a key.
const (
	KeyUnknown   KeyState = iota // there is none, or no index of the publisher shows what happened to it
	KeyUnchanged                 // it identifies the previous rows, and none of its columns is converted
	KeyRewritten                 // ALTER COLUMN TYPE has computed it, by an expression that WAL does not show
	KeyUpdated                   // row changes before the rewrite have changed or reused some of them
	KeyUnlogged                  // row changes that WAL lacks may have done so
)

// Pairing tells how the rows of a rewrite find the previous rows whose unpublished columns they keep.
type Pairing struct {
	KeyState KeyState
	// KeptColumns lists the unpublished columns.
	KeptColumns []*Column
	// ConfirmationSQL records that the previous rows have the keys of the new ones wherever no value can show that.
	ConfirmationSQL string
	// RequestSQL gives the next rewrite of the subscriber's table the effect of ConfirmationSQL.
	RequestSQL        string
	keyNumbers        []int16
	localIndexes      []int // into KeptColumns, for those whose values need a confirmation
	wasUnlogged       bool
	hasUpdates        bool // rows were updated before the rewrite
	isConfirmed       bool
	hasDroppedColumns bool // by the rewrite's transaction; they may have told rows apart
	// The other fields hold, as SQL, the values that both versions of a row have.
	keyValues, unconvertedValues, convertedValues []string
}

// lacksPreviousValues reports whether a column is new. SET LOGGED returns a table to the slice without a Before.
func (t *Table) lacksPreviousValues(change *schema.TableChange, after schema.Column) bool {
	return change.Before != nil && change.IsColumnNew(after.Number) || t.FindColumn(after.Name) == nil
}

// listKeyColumns returns the publisher's key, or else the subscriber's primary key, if the previous rows have it.
func (t *Table) listKeyColumns(change *schema.TableChange) []schema.Column {
	published := change.After.Table
	identity := slices.DeleteFunc(slices.Clone(published.Columns), func(column schema.Column) bool { return !column.IsKey || published.Identity != schema.IdentityKey })
	isNew := func(column schema.Column) bool { return t.lacksPreviousValues(change, column) }
	if len(identity) > 0 && !slices.ContainsFunc(identity, isNew) {
		return identity
	}
	if primary := t.findPrimaryKey(); primary != nil {
		key := slices.DeleteFunc(slices.Clone(published.Columns), func(column schema.Column) bool {
			return isNew(column) || !slices.Contains(primary.Columns, column.Name)
		})
		if len(key) == len(primary.Columns) {
			return key
		}
	}
	return nil
}

// IsKeyColumn reports whether rows keep their unpublished columns by a published one.
func (t *Table) IsKeyColumn(change *schema.TableChange, after schema.Column) bool {
	return slices.ContainsFunc(t.listKeyColumns(change), func(key schema.Column) bool { return key.Number == after.Number })
}

// ListKeptColumns returns the unpublished columns whose values replaced rows keep.
func (t *Table) ListKeptColumns(change *schema.TableChange) (columns []*Column) {
	for index, column := range t.Columns {
		if change.After.Table.FindColumn(column.Name) < 0 && !column.IsGenerated && !column.IsDiscardable {
			columns = append(columns, &t.Columns[index])
		}
	}
	return columns
}

// HasLocalValues reports whether replaced rows must keep the values of unpublished columns. Those of a column that
// the publisher has dropped are kept only by a key.
func (t *Table) HasLocalValues(change *schema.TableChange) bool {
	hasKey := t.listKeyColumns(change) != nil
	return slices.ContainsFunc(t.ListKeptColumns(change), func(column *Column) bool { return hasKey || !t.IsColumnReplicated(column) })
}

// IdentifyRewrite returns one identity for the rewrites of a message, so that an operator confirms all partitions of a table at once.
func IdentifyRewrite(messageChanges []*schema.TableChange) (source store.SourceExpression) {
	for _, change := range messageChanges {
		source.OID = max(source.OID, change.Rewrite.FileNode)
	}
	return source
}

// PlanPairing requires HasLocalValues. It follows ConvertLosslessly, which gives the previous rows the text of the new ones.
func (t *Table) PlanPairing(change *schema.TableChange, rewrite store.SourceExpression, request store.RewriteRequest) Pairing {
	key := t.listKeyColumns(change)
	pairing := Pairing{KeyState: t.getKeyState(change, key), KeptColumns: t.ListKeptColumns(change), hasDroppedColumns: len(change.DroppedColumns) > 0}
	pairing.wasUnlogged = change.Rewrite.WasUnlogged
	kept := pairing.KeptColumns[0]
	pairing.ConfirmationSQL = store.GetExpressionConfirmationSQL(kept.OwnerOID, rewrite)
	pairing.RequestSQL = request.GetRecordSQL(kept.OwnerOID)
	pairing.isConfirmed = slices.Contains(kept.ConfirmedExpressions, rewrite) || request.IsFulfilled(kept.ConfirmedExpressions)
	if change.Rewrite.WasUnlogged && key != nil && pairing.KeyState != KeyRewritten {
		pairing.KeyState = KeyUnlogged
		if pairing.isConfirmed {
			pairing.KeyState = KeyUnchanged
		}
	}
	for index, column := range pairing.KeptColumns {
		if !t.IsColumnReplicated(column) {
			pairing.localIndexes = append(pairing.localIndexes, index)
		}
	}
	for _, after := range change.After.Table.Columns {
		if t.lacksPreviousValues(change, after) {
			continue
		}
		value := formatComparedValue(t.FindColumn(after.Name), after)
		switch {
		case slices.Contains(key, after):
			pairing.keyNumbers = append(pairing.keyNumbers, after.Number)
			pairing.keyValues = append(pairing.keyValues, value)
		case mayBeConverted(change, after):
			pairing.convertedValues = append(pairing.convertedValues, value)
		default:
			pairing.unconvertedValues = append(pairing.unconvertedValues, value)
		}
	}
	return pairing
}

// isConverted reports whether a USING clause may have computed a column. A change log before version 3 shows only changed types.
func isConverted(change *schema.TableChange, after schema.Column) bool {
	return slices.Contains(change.Rewrite.ConvertedColumns, after.Number) || hasChangedType(change, after)
}

// mayBeConverted extends isConverted to each column that nothing proves unconverted, if ConvertedColumns may be incomplete.
// The rows of a table that was unlogged need a confirmation in any case.
func mayBeConverted(change *schema.TableChange, after schema.Column) bool {
	return isConverted(change, after) || change.Rewrite.MayLackConversions && !change.Rewrite.WasUnlogged && !hasKeptIndex(change, after)
}

// hasKeptIndex reports whether an index on column has kept its OID. A conversion creates the indexes of its column again.
func hasKeptIndex(change *schema.TableChange, column schema.Column) bool {
	return slices.ContainsFunc(listIndexes(change.Before), func(before schema.Index) bool {
		return before.OID != 0 && slices.Contains(before.Columns, column.Number) &&
			slices.ContainsFunc(listIndexes(change.After), func(after schema.Index) bool { return after.OID == before.OID })
	})
}

// formatComparedValue gives a number the same text in every scale.
func formatComparedValue(column *Column, after schema.Column) string {
	numberTypes := append([]string{"float4", "float8"}, exactNumberTypes...)
	if max(column.TypeOID, after.Type.OID) < pg.FirstNormalOID && !column.HasTypeOf(after) && containsAll(numberTypes, []string{column.TypeName, after.Type.Name}) {
		return "trim_scale(" + column.quoteName() + "::numeric)"
	}
	return column.quoteName()
}

// MarkColumnsUpdated takes schema.TableChange.UpdatedColumns.
func (p *Pairing) MarkColumnsUpdated(numbers []int16) {
	p.hasUpdates = true
	if slices.ContainsFunc(numbers, func(number int16) bool { return slices.Contains(p.keyNumbers, number) }) {
		p.KeyState = KeyUpdated
	}
}

// FindUpdatedValues treats as converted the values that differ between the rows of previous and staged with the same key,
// if updates can explain that. The remaining ones must then tell the rows apart. It precedes FormatInsertion.
func (p *Pairing) FindUpdatedValues(ctx context.Context, conn *pgx.Conn, previous, staged string) error {
	if !p.hasUpdates || p.KeyState == KeyUnchanged || p.KeyState == KeyUpdated || p.keyValues == nil || p.unconvertedValues == nil {
		return nil
	}
	// Grouping needs no join, for which the session's planner settings are unsuitable.
	rows := "SELECT " + formatDigest(p.keyValues) + " AS digest, ARRAY[" +
		joinFormatted(p.unconvertedValues, ", ", func(value string) string { return "hashtextextended(ROW(" + value + `)::text COLLATE "C", 0)` }) + "] AS hashes FROM "
	var indexes []int
	err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT DISTINCT ordinal - 1 FROM (SELECT min(hashes), max(hashes) FROM ("+rows+previous+" UNION ALL "+rows+staged+
		") versions GROUP BY digest) pairs, unnest(min, max) WITH ORDINALITY hashes (first, second, ordinal) WHERE first <> second ORDER BY 1 DESC)",
		pgx.QueryExecModeDescribeExec).Scan(&indexes)
	for _, index := range indexes {
		p.convertedValues = append(p.convertedValues, p.unconvertedValues[index])
		p.unconvertedValues = slices.Delete(p.unconvertedValues, index, index+1)
	}
	return err
}

// listComparedValues returns the values that the two rows of a pair must share. A pair is certain if it also shares
// contentValues. Otherwise its rows may have exchanged keys with other uncertain rows of the same groupValues.
func (p *Pairing) listComparedValues() (matchValues, groupValues, contentValues []string) {
	otherValues := slices.Concat(p.unconvertedValues, p.convertedValues)
	switch {
	case p.keyValues == nil:
		return otherValues, nil, nil
	case p.KeyState == KeyUnchanged:
		return p.keyValues, nil, nil
	case p.KeyState == KeyUpdated:
		return p.keyValues, nil, otherValues
	}
	return slices.Concat(p.keyValues, p.unconvertedValues), p.unconvertedValues, p.convertedValues
}

// listConstantValues returns the values that tell rows apart even if they have exchanged their keys and converted values.
func (p *Pairing) listConstantValues() []string {
	if p.wasUnlogged || p.keyValues == nil && p.hasUpdates {
		return nil
	}
	return p.unconvertedValues
}

func (t *Table) getKeyState(change *schema.TableChange, key []schema.Column) KeyState {
	var indexedNumbers []int16
	for _, before := range listIndexes(change.Before) {
		if before.OID != 0 {
			indexedNumbers = append(indexedNumbers, before.Columns...)
		}
	}
	unproven := slices.DeleteFunc(slices.Clone(key), func(column schema.Column) bool { return hasKeptIndex(change, column) })
	switch {
	case len(key) > 0 && len(unproven) == 0:
		return KeyUnchanged
	case slices.ContainsFunc(unproven, func(column schema.Column) bool {
		return mayBeConverted(change, column) || slices.Contains(indexedNumbers, column.Number)
	}):
		return KeyRewritten
	case change.Before != nil && change.Before.Definition != nil && !change.Before.Definition.IsVersion2 && t.isPrimaryKey(key):
		return KeyUnchanged // ConvertedColumns is complete
	}
	return KeyUnknown
}

// isPrimaryKey reports whether key is the subscriber's primary key, and has no column that SET EXPRESSION could change.
func (t *Table) isPrimaryKey(key []schema.Column) bool {
	primary := t.findPrimaryKey()
	return primary != nil && len(primary.Columns) == len(key) &&
		!slices.ContainsFunc(key, func(column schema.Column) bool {
			return column.Generated != 0 || !slices.Contains(primary.Columns, column.Name)
		})
}

func formatDigest(values []string) string {
	if len(values) == 0 {
		return "''::bytea"
	}
	return pg.FormatRowDigest(strings.Join(values, ", "))
}

// MayResetRetiredValues reports whether there are retired columns, and nothing proves that the rows have kept their keys.
func (p *Pairing) MayResetRetiredValues() bool {
	return p.KeyState != KeyUnchanged && !p.isConfirmed && len(p.localIndexes) < len(p.KeptColumns)
}

// FormatInsertion returns the statement that inserts the rows of staged, which has the given columns, into table, with
// the kept columns of their matches in previous. Unless KeyState is KeyUnchanged, it fails if another pairing is possible and
// would give other values. It evaluates unpairedSQL if a row with values has vanished while another has appeared, or if
// the uncertain rows of a group have different values. It evaluates ambiguousSQL if rows with different values have the same
// listConstantValues. No value shows whether those have moved, and neither does their order, which differs between servers.
// Retired columns do not count there, because a conversion that changes no key would stop too. Their values instead give way
// to their defaults. If MayResetRetiredValues, the statement returns rowTextSQL of each such previous row t.
func (p *Pairing) FormatInsertion(table, previous, staged string, columns []string, unpairedSQL, ambiguousSQL, rowTextSQL string) string {
	formatInsert := func(names []string, values, source string) string {
		list := ""
		if len(names) > 0 {
			list = " (" + JoinIdentifiers(names) + ") OVERRIDING SYSTEM VALUE"
		}
		return "INSERT INTO " + table + list + " SELECT " + values + " FROM " + source
	}
	if len(p.KeptColumns) == 0 {
		return formatInsert(columns, JoinIdentifiers(columns), staged)
	}
	matchValues, groupValues, contentValues := p.listComparedValues()
	selectRows := func(source, prefix string, names []string) (query string, aliases []string) {
		items := []string{
			formatDigest(matchValues) + " AS digest", formatDigest(groupValues) + " AS " + prefix + "_group",
			formatDigest(contentValues) + " AS " + prefix + "_content", "true AS is_" + prefix,
		}
		if source == previous && p.KeyState != KeyUnchanged {
			items = append(items, formatDigest(p.listConstantValues())+" AS previous_constant")
		}
		if source == previous && p.MayResetRetiredValues() {
			items = append(items, rowTextSQL+" AS previous_text")
		}
		if matchValues == nil {
			items[0] = "NULL::bytea AS digest" // matches no row
		}
		for index, name := range names {
			aliases = append(aliases, fmt.Sprintf("%s_%d", prefix, index))
			items = append(items, pg.QuoteIdentifier(name)+" AS "+aliases[index])
		}
		return fmt.Sprintf("(SELECT *, row_number() OVER (PARTITION BY digest) AS ordinal FROM (SELECT %s FROM %s t) q) %s_rows", strings.Join(items, ", "), source, prefix), aliases
	}
	var keptNames []string
	for _, column := range p.KeptColumns {
		keptNames = append(keptNames, column.Name)
	}
	previousRows, keptValues := selectRows(previous, "previous", keptNames)
	stagedRows, values := selectRows(staged, "staged", columns)
	hasValues := pg.FormatAnyNotNull(keptValues)
	isUnpaired, isAmbiguous := "false", "false"
	formatHaving := func(values []string) string {
		return " HAVING bool_or(is_previous AND is_staged) AND count(DISTINCT " + formatDigest(values) + ") > 1"
	}
	having := formatHaving(keptValues)
	if p.KeyState != KeyUnchanged {
		isUnpaired = "EXISTS (SELECT FROM paired WHERE is_previous IS NULL) AND EXISTS (SELECT FROM paired WHERE is_staged IS NULL AND " + hasValues + ")" +
			" OR EXISTS (SELECT FROM paired WHERE previous_content IS DISTINCT FROM staged_content GROUP BY coalesce(previous_group, staged_group)" + having +
			fmt.Sprintf(" AND (%t OR count(DISTINCT coalesce(previous_content, '')) > 1))", p.KeyState == KeyUpdated)
	}
	if p.keyValues == nil && p.hasDroppedColumns { // equal rows are interchangeable only if they stay equal
		isUnpaired += " OR EXISTS (SELECT FROM paired GROUP BY digest" + having + " AND count(DISTINCT " + formatDigest(values) + ") > 1)"
	}
	var localNames, localValues, retiredValues []string
	for index, value := range keptValues {
		if slices.Contains(p.localIndexes, index) {
			localNames, localValues = append(localNames, keptNames[index]), append(localValues, value)
		} else {
			retiredValues = append(retiredValues, value)
		}
	}
	formatAmbiguousGroups := func(values []string) string {
		return "(SELECT previous_constant FROM paired WHERE is_previous GROUP BY previous_constant" + formatHaving(values) + " AND count(DISTINCT digest) > 1)"
	}
	if p.KeyState != KeyUnchanged && !p.isConfirmed && localValues != nil {
		isAmbiguous = "EXISTS " + formatAmbiguousGroups(localValues)
	}
	formatPairInsert := func(keptNames, keptValues []string, condition string) string {
		return formatInsert(slices.Concat(columns, keptNames), strings.Join(slices.Concat(values, keptValues), ", "), "paired WHERE is_previous AND is_staged AND "+condition)
	}
	sql := "WITH paired AS MATERIALIZED (SELECT * FROM " + previousRows + " FULL JOIN " + stagedRows + " USING (digest, ordinal))" +
		", added AS (" + formatInsert(columns, strings.Join(values, ", "), "paired WHERE is_previous IS NULL") + ")"
	checkSQL := "CASE WHEN " + isUnpaired + " THEN " + unpairedSQL + " WHEN " + isAmbiguous + " THEN " + ambiguousSQL + " END"
	if !p.MayResetRetiredValues() {
		return sql + ", kept AS (" + formatPairInsert(keptNames, keptValues, "true") + ") SELECT " + checkSQL
	}
	const isUncertain = "EXISTS (SELECT FROM uncertain WHERE previous_constant = paired.previous_constant)"
	return sql + ", uncertain AS MATERIALIZED " + formatAmbiguousGroups(retiredValues) +
		", kept AS (" + formatPairInsert(keptNames, keptValues, "NOT "+isUncertain) + "), reset AS (" + formatPairInsert(localNames, localValues, isUncertain) + ")" +
		" SELECT NULL WHERE " + checkSQL + " IS NOT NULL UNION ALL SELECT previous_text FROM paired WHERE " + pg.FormatAnyNotNull(retiredValues) + " AND " + isUncertain
}
