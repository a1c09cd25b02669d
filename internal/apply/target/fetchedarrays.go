package target

import (
	"fmt"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
)

// Printing and parsing literals costs half as much as writing their rows. So a confined statement for several rows has no parameter but
// the name of a portal, from which pgfanout.fetch_arrays reads the arrays as the server has received them. The portal's query
// calls no function and names no type. Code of the owner can replace the portal, but only for a statement that runs as the same role.

// maxFetchedSize keeps the result of pgfanout.fetch_arrays within the default work_mem.
const maxFetchedSize = 2 << 20

// canFetchArraysSQL is the condition that the role $1 can call pgfanout.fetch_arrays. That depends on pgfanout.grant_public_usage.
const canFetchArraysSQL = `pg_catalog.has_schema_privilege($1::text::regrole, 'pgfanout', 'USAGE')
  AND pg_catalog.has_function_privilege($1::text::regrole, pg_catalog.to_regprocedure('pgfanout.fetch_arrays(pg_catalog.refcursor)'), 'EXECUTE') IS TRUE`

// canFetchArrays requires the inputs of the statement. A portal can be fetched once, so the statement must have only one row source.
func (w *Writer) canFetchArrays(t *Table, s *shape) bool {
	if !t.IsConfined() || !t.executor.canFetchArrays || s.isSingleRow {
		return false
	}
	hasSeveralSources := t.matchesAllColumns() && s.kinds&^(Insert|Validate|ValidateIndexRow) != 0 || s.kinds == CountKey && len(t.DeferrableKeys) > 1 || s.kinds == VerifyUnique
	return !hasSeveralSources && w.getInputSize() <= maxFetchedSize
}

func (w *Writer) getInputSize() (size int) {
	for index := range w.inputs {
		size += w.inputs[index].getSize()
	}
	return size
}

// getFetchedSource is getSource for shape.fetchesArrays. The inputs are the definitions of the columns of pgfanout.fetch_arrays.
func (b *builder) getFetchedSource() string {
	pattern, subscripts := "pg_catalog.unnest(a.p%d) AS p%[1]d", ""
	if b.shape.isSubscripted {
		// OFFSET 0 keeps a MERGE from copying all arrays into each of its rows.
		pattern, subscripts = "a.p%d[s.subscript] AS p%[1]d", ", pg_catalog.generate_subscripts(a.p1, 1) s(subscript) OFFSET 0"
	}
	values := make([]string, len(b.inputs))
	for index := range values {
		values[index] = fmt.Sprintf(pattern, index+1)
	}
	return fmt.Sprintf("(SELECT %s FROM pgfanout.fetch_arrays($1) a(%s)%s) u", strings.Join(values, ", "), strings.Join(b.inputs, ", "), subscripts)
}

// queueFetchedArrays is queueConfinedInputs for shape.fetchesArrays.
func (w *Writer) queueFetchedArrays(t *Table, s *shape, sql string, rowCount int) {
	w.arrayPortalCount++
	portal := "pgfanout_arrays_" + strconv.FormatInt(w.arrayPortalCount, 10)
	w.addToCall(t, s, sql, []byte("'"+portal+"'"))
	// pgfanout.fetch_arrays cannot close the portal: a plan can omit that function, and another owner's code could then read the rows.
	w.call.commands = append(w.call.commands, "CLOSE "+portal+";"...)
	query := []byte("SELECT ")
	comment := []byte(" -- types") // prepared statements are identified by their text
	w.types = w.types[:0]
	for index := range w.inputs {
		if index > 0 {
			query = append(query, ',')
		}
		query = strconv.AppendInt(append(query, '$'), int64(index+1), 10)
		w.types = append(w.types, t.getArrayType(w.inputs[index].elementType))
		comment = strconv.AppendUint(append(comment, ' '), uint64(w.types[index]), 10)
	}
	w.Conn.StartPortal(portal, string(append(query, comment...)), len(w.inputs), w.types...)
	w.appendInputs(rowCount)
	w.Conn.FinishPortal()
}

// getArrayType returns the array type of a parameter's elementType.
func (t *Table) getArrayType(elementType pg.OID) pg.OID {
	switch elementType {
	case datum.TextOID:
		return datum.TextArrayOID
	case datum.ByteaOID:
		return datum.ByteaArrayOID
	case datum.TIDOID:
		return datum.TIDArrayOID
	case datum.Int4OID:
		return datum.Int4ArrayOID
	}
	return t.Columns[t.findParameterColumn(elementType)].arrayType
}
