package publication

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication/rowfilter"
)

// maxAttributeNumber is the highest attnum that PostgreSQL gives a column of a table.
const maxAttributeNumber = 1600

// errOutdatedValue occurs because ALTER TYPE does not wait for the transactions that write the type's values.
var errOutdatedValue = errors.New("an enum label or a field of a composite type changed while a transaction that writes it was open")

// route is the plan for the rows of one log descriptor under one state.
type route struct {
	id     schema.TableID
	input  *schema.Table
	target *Target // nil if the rows are not published
	source Source
	// prepared replaces the route in a Prepare entry without a PreparedSchema message, as version 1
	// wrote them, if input has columns beyond those of the state.
	// Such a column was dropped later in a committed transaction, but was added by a prepared one.
	prepared *route
	parts    []*route // see addFormerRoots
	widened  *route   // under the later version of target; see mayMatchLaterFilter

	insert, update, delete rule
	storedPredicate        *rowfilter.Predicate // see mayStoreRejectedRow

	output       *schema.Table
	inputIndexes []int         // for each column of output
	isCopy       bool          // output tuples equal input tuples
	values       []entry.Value // scratch space, one for each column of input
	columnErr    error         // why no row can be converted to output
	isDefined    bool          // the stream has the Table message of output

	unsupportedIndexes []int // of the columns of output in which only NULL passes
	// outdatedShapes has the columns of output whose values were written before an ALTER TYPE, by index.
	outdatedShapes map[int]*datum.Shape
}

// rule is the plan for one action.
type rule struct {
	isPublished bool
	predicate   *rowfilter.Predicate // nil if every row matches
	filterErr   error
	identityErr error
	err         error // the first of columnErr, filterErr and identityErr
}

// newRoute plans the rows that input, any version of the source's descriptor, describes.
func (t *Target) newRoute(source Source, input *schema.Table, isPrepare bool) *route {
	r := &route{id: input.ID, input: input, target: t, source: source, values: make([]entry.Value, len(input.Columns))}
	columnErr := t.columnListErr
	if input == t.Table && len(input.Columns) <= len(identityIndexes) && !t.IsPartitioned {
		// Most routes change nothing, and a filter at its limit builds them repeatedly.
		r.output, r.inputIndexes = input, identityIndexes[:len(input.Columns)]
	} else {
		r.mapColumns(isPrepare)
		columnErr = cmp.Or(columnErr, r.checkColumns())
	}
	r.columnErr = r.wrapError(columnErr)
	r.unsupportedIndexes = r.listUnsupportedIndexes()
	r.isCopy = len(r.output.Columns) == len(input.Columns) && slices.IsSorted(r.inputIndexes) && r.unsupportedIndexes == nil && len(r.outdatedShapes) == 0
	r.insert = r.newRule(schema.ActionInsert)
	r.update = r.newRule(schema.ActionUpdate)
	r.delete = r.newRule(schema.ActionDelete)
	if !isPrepare && getLastNumber(input) > getLastNumber(source.Table) {
		r.prepared = t.newRoute(source, input, true)
	}
	return r
}

func (r *route) passesRows() bool {
	return r.insert.isPublished || r.update.isPublished || r.delete.isPublished
}

func (r *route) getError() error {
	return cmp.Or(r.columnErr, r.insert.filterErr, r.update.filterErr, r.delete.filterErr)
}

// wrapError adds the table that a copy would replace to a failure.
func (r *route) wrapError(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, codec.ErrMalformed) {
		return fmt.Errorf("table %s: %w", r.source.Table.Name, err)
	}
	wrapped := failure.FromError(err, failure.CodeUnclassified).WithTable(r.target.Table.Name)
	if r.source.Table.Name != wrapped.Table {
		wrapped.Cause = fmt.Sprintf("partition %s: %s", r.source.Table.Name, wrapped.Cause)
	}
	return wrapped
}

func getLastNumber(table *schema.Table) int16 {
	if len(table.Columns) == 0 {
		return 0
	}
	return table.Columns[len(table.Columns)-1].Number
}

// findInputIndex returns the index in input of a column of the target's relation, or -1. A partition
// and its ancestor share column names, and two versions of one table share column numbers.
func (r *route) findInputIndex(name string) int {
	index := r.source.Table.FindColumn(name)
	if index < 0 {
		return -1
	}
	return r.input.FindColumnByNumber(r.source.Table.Columns[index].Number)
}

func (t *Target) isNewColumnPublished(column schema.Column) bool {
	return !t.hasColumnList && isPublishedWithoutList(column, t.hasStoredGenerated)
}

// mapColumns builds the output descriptor. Names come from the state; types come from input, because
// they describe the bytes. A published column that input lacks is omitted: a AddedColumnValue message follows.
func (r *route) mapColumns(isPrepare bool) {
	var columns []schema.Column
	r.outdatedShapes = map[int]*datum.Shape{}
	appendColumn := func(inputIndex int, name string, number int16) {
		column := r.input.Columns[inputIndex]
		column.Name = name
		column.Number = number
		columns = append(columns, column)
		r.inputIndexes = append(r.inputIndexes, inputIndex)
	}
	for _, column := range r.target.Table.Columns {
		if inputIndex := r.findInputIndex(column.Name); inputIndex >= 0 {
			appendColumn(inputIndex, column.Name, column.Number)
			if shape := findOutdatedShape(r.input.Columns[inputIndex], column); shape != nil {
				r.outdatedShapes[len(columns)-1] = shape
				columns[len(columns)-1].Type = column.Type
			}
		}
	}
	provisionalNumber := int16(maxAttributeNumber)
	for inputIndex, column := range r.input.Columns {
		if isPrepare && column.Number > getLastNumber(r.source.Table) && r.target.isNewColumnPublished(column) {
			// The applier records numbers. A partition does not tell the attnum in its ancestor, so the
			// column has a number that no committed column can have.
			if r.target.IsPartitioned {
				provisionalNumber++
				column.Number = provisionalNumber
			}
			appendColumn(inputIndex, column.Name, column.Number)
		}
	}
	r.output = r.target.newDescriptor(columns, r.input)
	isMatchedByKey := r.output.Identity == schema.IdentityKey && r.source.Actions&(schema.ActionUpdate|schema.ActionDelete) != 0
	if isMatchedByKey && !r.isKeyUniqueInTarget() {
		r.output.Bound = r.target.findBound(r.input.OID)
		r.output.Seal()
	}
	r.output = r.output.Intern()
}

// widenBound admits the rows that a partition has had in previous, the target before the open entry, which may be nil.
// A transaction deletes rows from the default partition before it gives their range to another.
func (r *route) widenBound(previous *Target) {
	if r.output.Bound == nil || previous == nil || previous.members[r.input.OID].Table == nil {
		return
	}
	bound := renameBound(previous.findBound(r.input.OID), previous.Table, r.target.Table)
	if reflect.DeepEqual(bound, r.output.Bound) || haveSamePartitions(previous, r.target) {
		return
	}
	for oid, earlier := range previous.members {
		if later := r.target.members[oid]; later.Table == nil || !hasSameBound(earlier, later) {
			bound = nil // the partition may also have gained a range
		}
	}
	output := *r.output
	output.Bound = bound
	r.output = output.Seal()
}

var identityIndexes = func() (indexes [maxAttributeNumber]int) {
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}()

func (r *route) checkColumns() error {
	names := map[string]bool{}
	for _, column := range r.output.Columns {
		if names[column.Name] {
			return failure.New(failure.CodeIncompleteRow, "a prepared transaction gave the name %s to a new column", pg.QuoteIdentifier(column.Name))
		}
		names[column.Name] = true
	}
	if hasOutdatedValues(r.output, r.target.Table) {
		return failure.New(failure.CodeOutdatedValue, "%v", errOutdatedValue)
	}
	for _, column := range r.target.Table.Columns {
		if r.target.hasColumnList && !names[column.Name] {
			return failure.New(failure.CodeIncompleteRow, "the row lacks column %s of the column list", pg.QuoteIdentifier(column.Name))
		}
	}
	return nil
}

// ignoreColumnError makes the route pass rows with the columns that they have.
func (r *route) ignoreColumnError() {
	r.columnErr = nil
	for _, action := range []*rule{&r.insert, &r.update, &r.delete} {
		action.err = cmp.Or(action.filterErr, action.identityErr)
	}
}

func (r *route) newRule(action schema.Action) rule {
	if r.source.Actions&action == 0 {
		return rule{}
	}
	result := rule{isPublished: true}
	var filterIndexes []int
	if filters := r.target.actionFilters[action]; filters != nil {
		var err error
		result.predicate, err = r.compileFilters(filters)
		if err != nil {
			result.filterErr = r.wrapError(failure.New(failure.CodeRowFilter, "row filter: %v", err))
		} else {
			filterIndexes = result.predicate.GetColumnIndexes()
		}
	}
	if action != schema.ActionInsert {
		if err := r.checkIdentity(filterIndexes); err != nil {
			result.identityErr = r.wrapError(err)
		}
	}
	result.err = cmp.Or(r.columnErr, result.filterErr, result.identityErr)
	return result
}

func (r *route) compileFilters(filters []RowFilter) (*rowfilter.Predicate, error) {
	trees := make([]string, len(filters))
	for index, filter := range filters {
		trees[index] = filter.Tree
	}
	return rowfilter.Compile(trees, r.target.database, func(number int16) (int, *schema.Type, error) {
		index := r.target.relation.FindColumnByNumber(number)
		if index < 0 {
			return 0, nil, fmt.Errorf("column number %d is not a column of the table", number)
		}
		name := r.target.relation.Columns[index].Name
		inputIndex := r.findInputIndex(name)
		if inputIndex < 0 {
			return 0, nil, fmt.Errorf("the row lacks column %s", pg.QuoteIdentifier(name))
		}
		if r.input.Columns[inputIndex].Generated == generatedVirtual {
			return 0, nil, fmt.Errorf("virtual generated column %s is not in WAL: use its expression in the filter", pg.QuoteIdentifier(name))
		}
		return inputIndex, r.input.Columns[inputIndex].Type, nil
	})
}

// checkIdentity tells whether an old tuple suffices to evaluate the filter and to find the row.
func (r *route) checkIdentity(filterIndexes []int) error {
	repairSQL := "ALTER TABLE " + r.source.Table.Name.Quote() + " REPLICA IDENTITY FULL"
	if r.input.Identity == schema.IdentityNone {
		return failure.New(failure.CodeReplicaIdentity, "UPDATE and DELETE need a replica identity, such as a primary key").WithRepairSQL(repairSQL)
	}
	if r.output.Identity == schema.IdentityNone {
		return failure.New(failure.CodeReplicaIdentity, "UPDATE and DELETE need every column of the replica identity to be published")
	}
	for _, index := range filterIndexes {
		if column := r.input.Columns[index]; !column.IsKey {
			return failure.New(failure.CodeReplicaIdentity, "UPDATE and DELETE need row filter column %s in the replica identity",
				pg.QuoteIdentifier(column.Name)).WithRepairSQL(repairSQL)
		}
	}
	return nil
}
