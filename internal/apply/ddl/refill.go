package ddl

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// KeyState tells what a rewrite has done to the values of a table's key.
type KeyState uint8

// The states of a key.
const (
	KeyUnknown   KeyState = iota // there is none, no index of the publisher shows what happened to it, or rows may have updated it
	KeyUnchanged                 // its indexes have kept their OIDs
	KeyRewritten                 // ALTER COLUMN TYPE has computed it, by an expression that WAL does not show
)

// Pairing tells how the rows of a rewrite find the previous rows whose unpublished columns they keep.
type Pairing struct {
	KeyState KeyState
	// KeptColumns lists the unpublished columns.
	KeptColumns []*Column
	// matchColumns lists the columns that are equal in the two versions of a row.
	matchColumns []string
	// contentColumns lists the other columns that have kept their types.
	contentColumns []string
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

// PlanPairing matches rows by their key if that is unchanged. Otherwise a rewrite may have permuted the keys, so
// the columns that have kept their types must be equal too, or else those whose conversion keeps their text.
func (t *Table) PlanPairing(change *schema.TableChange) Pairing {
	key := t.listKeyColumns(change)
	pairing := Pairing{KeyState: getKeyState(change, key), KeptColumns: t.ListKeptColumns(change)}
	var unconverted, converted []string
	for _, after := range change.After.Table.Columns {
		switch {
		case t.lacksPreviousValues(change, after):
		case slices.Contains(key, after):
			pairing.matchColumns = append(pairing.matchColumns, after.Name)
		case !hasChangedType(change, after):
			unconverted = append(unconverted, after.Name)
		case key == nil || keepsText(*findEarlierColumn(change, after), after):
			converted = append(converted, after.Name)
		}
	}
	if pairing.KeyState != KeyUnchanged && (change.Before != nil || key == nil) {
		pairing.matchColumns = append(pairing.matchColumns, unconverted...)
		if key == nil || unconverted == nil {
			pairing.matchColumns = append(pairing.matchColumns, converted...)
		}
	} else {
		pairing.contentColumns = unconverted
	}
	return pairing
}

// keepsText reports whether the cast between two versions of a column leaves the text of a value as it is.
func keepsText(before, after schema.Column) bool {
	names := []string{getScalarType(before.Type, -1).name, getScalarType(after.Type, -1).name}
	return containsAll([]string{"text", "varchar"}, names) || containsAll([]string{"int2", "int4", "int8"}, names)
}

func getKeyState(change *schema.TableChange, key []schema.Column) KeyState {
	var unchangedNumbers, indexedNumbers []int16
	for _, before := range listIndexes(change.Before) {
		if before.OID == 0 {
			continue
		}
		indexedNumbers = append(indexedNumbers, before.Columns...)
		if slices.ContainsFunc(listIndexes(change.After), func(after schema.Index) bool { return after.OID == before.OID }) {
			unchangedNumbers = append(unchangedNumbers, before.Columns...)
		}
	}
	unproven := slices.DeleteFunc(slices.Clone(key), func(column schema.Column) bool { return slices.Contains(unchangedNumbers, column.Number) })
	switch {
	case len(key) > 0 && len(unproven) == 0:
		return KeyUnchanged
	case slices.ContainsFunc(unproven, func(column schema.Column) bool {
		return hasChangedType(change, column) || slices.Contains(indexedNumbers, column.Number)
	}):
		return KeyRewritten
	}
	return KeyUnknown
}

func formatDigest(columns []string) string {
	return "sha256(textsend(ROW(" + JoinIdentifiers(columns) + ")::text))"
}

// FormatInsertion returns the statement that inserts the rows of staged, which has the given columns, into table, with
// the kept columns of their matches in previous. A transaction can delete or insert rows beside its rewrite. If it
// seems to have done both, a row may have changed instead, and the statement evaluates raiseSQL unless no value is lost.
// It also does if rows seem to have exchanged their keys. With KeyUnchanged it never does.
func (p Pairing) FormatInsertion(table, previous, staged string, columns []string, raiseSQL string) string {
	selectRows := func(source, prefix string, names []string) (query string, aliases []string) {
		items := []string{formatDigest(p.matchColumns) + " AS digest", formatDigest(p.contentColumns) + " AS " + prefix + "_content", "true AS is_" + prefix}
		if len(p.matchColumns) == 0 {
			items[0] = "NULL::bytea AS digest" // matches no row
		}
		for index, name := range names {
			aliases = append(aliases, fmt.Sprintf("%s_%d", prefix, index))
			items = append(items, pg.QuoteIdentifier(name)+" AS "+aliases[index])
		}
		return fmt.Sprintf("(SELECT *, row_number() OVER (PARTITION BY digest) AS ordinal FROM (SELECT %s FROM %s) q) %s_rows", strings.Join(items, ", "), source, prefix), aliases
	}
	var keptNames []string
	for _, column := range p.KeptColumns {
		keptNames = append(keptNames, column.Name)
	}
	previousRows, keptValues := selectRows(previous, "previous", keptNames)
	stagedRows, values := selectRows(staged, "staged", columns)
	formatInsert := func(names, aliases []string, condition string) string {
		list := ""
		if len(names) > 0 {
			list = " (" + JoinIdentifiers(names) + ") OVERRIDING SYSTEM VALUE"
		}
		return "INSERT INTO " + table + list + " SELECT " + strings.Join(aliases, ", ") + " FROM paired WHERE " + condition
	}
	const changedRows = " FROM paired WHERE previous_content <> staged_content"
	hasValues := "num_nonnulls(" + strings.Join(keptValues, ") + num_nonnulls(") + ") > 0"
	isUnpaired := "false"
	if p.KeyState != KeyUnchanged {
		isUnpaired = "EXISTS (SELECT FROM paired WHERE is_previous IS NULL) AND EXISTS (SELECT FROM paired WHERE is_staged IS NULL AND " + hasValues + ")" +
			" OR EXISTS (SELECT" + changedRows + " AND " + hasValues + ") AND NOT EXISTS (SELECT staged_content" + changedRows + " EXCEPT ALL SELECT previous_content" + changedRows + ")"
	}
	return "WITH paired AS MATERIALIZED (SELECT * FROM " + previousRows + " FULL JOIN " + stagedRows + " USING (digest, ordinal))" +
		", kept AS (" + formatInsert(slices.Concat(columns, keptNames), slices.Concat(values, keptValues), "is_previous AND is_staged") + ")" +
		", added AS (" + formatInsert(columns, values, "is_previous IS NULL") + ")" +
		" SELECT " + raiseSQL + " WHERE " + isUnpaired
}
