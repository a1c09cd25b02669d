package target

import (
	"fmt"
	"slices"
	"strings"
)

// builder generates the SQL of one shape.
type builder struct {
	*Table
	shape                 *shape
	name                  string   // of shape.partition, in place of the table's
	inputs                []string // the select list of the row source
	newValues             []string // by column
	newTexts              []string // by column; the parameter of each that isText
	oldValues             []string // by column; only for match columns
	mask, tag, timeOffset string
	hintedTID             string
}

func newBuilder(t *Table, s *shape) *builder {
	b := &builder{Table: t, shape: s, name: s.partition.getScanName(), newValues: make([]string, len(t.Columns)), newTexts: make([]string, len(t.Columns))}
	if s.hasNew() {
		for index := range t.Columns {
			if !s.omittedColumns.hasColumn(index) {
				b.newValues[index], b.newTexts[index] = b.addColumnInput(&t.Columns[index])
			}
		}
	}
	b.oldValues = slices.Clone(b.newValues)
	if s.hasOld {
		for _, index := range t.matchColumns {
			b.oldValues[index], _ = b.addColumnInput(&t.Columns[index])
		}
	}
	if s.hasUnchanged {
		b.mask = b.addInput("pg_catalog.bytea")
	}
	if s.hasTimeOffset {
		b.timeOffset = b.addInput("pg_catalog.int4")
	}
	if t.needsTag(s) {
		b.tag = b.addInput("pg_catalog.int4")
	}
	if s.usesHints {
		b.hintedTID = b.addInput("pg_catalog.tid")
	}
	return b
}

// addInput adds a parameter and returns the expression for its value in the current row. That of the first
// contains the trigger guard, which the planner folds away.
func (b *builder) addInput(typeName string) string {
	value := b.addParameter(typeName)
	if len(b.inputs) > 1 {
		return value
	}
	guard := b.formatGuard(b.shape)
	if b.shape.kinds&(Validate|ValidateIndexRow) != 0 && !b.IsConfined() && b.needsNameGuard() { // the parser calls the input function of a literal in a check
		guard = strings.TrimSuffix(b.formatNameGuard(b.OID)+" AND "+guard, " AND ")
	}
	if guard != "" {
		return "(CASE WHEN " + guard + " THEN " + value + " END)"
	}
	return value
}

func (b *builder) addParameter(typeName string) string {
	number := len(b.inputs) + 1
	if b.shape.isSingleRow {
		b.inputs = append(b.inputs, fmt.Sprintf("$%d::%s", number, typeName))
		return b.inputs[number-1]
	}
	arrayName := typeName + "[]"
	if b.shape.fetchesArrays {
		b.inputs = append(b.inputs, fmt.Sprintf("p%d %s", number, arrayName))
		return fmt.Sprintf("u.p%d", number)
	}
	if typeName == anyEnumName {
		arrayName = "pg_catalog.anyarray"
	}
	if b.shape.isSubscripted {
		b.inputs = append(b.inputs, fmt.Sprintf("$%d::%s", number, arrayName))
		return "(" + b.inputs[number-1] + ")[u.subscript]"
	}
	// In a select list, unnest streams its values; in FROM it would store them first.
	b.inputs = append(b.inputs, fmt.Sprintf("pg_catalog.unnest($%d::%s) AS p%d", number, arrayName, number))
	return fmt.Sprintf("u.p%d", number)
}

// addColumnInput casts to the base type only: an explicit cast to the declared type would truncate
// a value that assignment rejects.
func (b *builder) addColumnInput(column *Column) (value, parameter string) {
	if !column.isText {
		return b.addInput(column.baseType), ""
	}
	parameter = b.formatWithTextSettings(b.addInput("pg_catalog.text"))
	text := parameter
	if column.intermediateType != "" {
		text = fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN pg_catalog.concat(%[1]s::%s) END", text, column.intermediateType)
	}
	if column.columnType.mayMergeRanges {
		text = fmt.Sprintf(`CASE WHEN pg_catalog.textne(%s::%s::pg_catalog.text, %[1]s) IS NOT TRUE THEN %[1]s WHEN %[3]s IS NULL THEN NULL END`, text, column.baseType,
			b.formatFailure(b.newSchemaError("column %s would reorder or merge the ranges of a value, because its range type has another collation than the publisher's; "+
				"create that type on the subscriber as it is on the publisher", column.name)))
	}
	return text + "::" + column.baseType, parameter
}

func (b *builder) getSource() string {
	if b.shape.isSingleRow {
		return "(SELECT) u"
	}
	if b.shape.fetchesArrays {
		return b.getFetchedSource()
	}
	if b.shape.isSubscripted {
		// The condition gives every parameter a type, and the planner removes it.
		return fmt.Sprintf("(SELECT pg_catalog.generate_subscripts(%s, 1) AS subscript WHERE true OR ROW(%s) IS NULL) u", b.inputs[0], strings.Join(b.inputs, ", "))
	}
	return "(SELECT " + strings.Join(b.inputs, ", ") + ") u"
}

func (b *builder) build() string {
	switch {
	case b.shape.kinds == Insert && b.shape.isSingleRow && len(b.Columns) > 0:
		return fmt.Sprintf("INSERT INTO %s %s VALUES (%s)", b.Source.Name.Quote(), b.getInsertColumns(), b.getInsertValues())
	case b.shape.kinds == Insert:
		return fmt.Sprintf("INSERT INTO %s %s SELECT %s FROM %s",
			b.Source.Name.Quote(), b.getInsertColumns(), b.getInsertValues(), b.getSource())
	case b.shape.kinds == Validate || b.shape.kinds == ValidateIndexRow:
		return b.buildValidate()
	case b.shape.kinds == ProbeUnique:
		return b.buildUniqueProbe()
	case b.shape.kinds == ProbeKey:
		return fmt.Sprintf("SELECT %s FROM %s WHERE EXISTS (SELECT FROM %s t WHERE %s OFFSET 0)", b.formatRaise("the row exists"), b.getSource(), b.name, b.getRowCondition())
	case b.shape.kinds == lockRow || b.shape.kinds == requireRow:
		return b.buildLock()
	case b.shape.kinds == compareRow:
		return b.buildComparison()
	case b.shape.kinds == CountKey:
		return b.buildKeyCount()
	case b.shape.kinds == VerifyUnique:
		return b.buildDuplicateSearch(b.newValues)
	case !b.shape.usesMerge():
		return b.buildRowChange()
	default:
		return b.buildMerge()
	}
}

func (t *Table) getColumnNames() []string {
	names := make([]string, len(t.Columns))
	for index := range t.Columns {
		names[index] = t.Columns[index].name
	}
	return names
}

func (b *builder) getInsertColumns() string {
	timeColumns, _ := b.listTimeDefaults()
	names := append(b.getColumnNames(), timeColumns...)
	if len(names) == 0 {
		return ""
	}
	return "(" + strings.Join(names, ", ") + ") OVERRIDING SYSTEM VALUE"
}

func (b *builder) getInsertValues() string {
	_, timeValues := b.listTimeDefaults()
	return strings.Join(slices.Concat(b.newValues, timeValues), ", ")
}

// getUpdatedValue returns the value of a column after an update of row t.
func (b *builder) getUpdatedValue(index int) string {
	if b.shape.omittedColumns.hasColumn(index) {
		return "t." + b.Columns[index].name
	}
	isToastable := b.Source.Columns[index].Type.Storage.Length <= 0
	value := b.Columns[index].columnType.retiredFields.formatMerge(b.newValues[index], "t."+b.Columns[index].name)
	if b.mask == "" || !isToastable && b.shape.kinds != CountKey {
		return value
	}
	return fmt.Sprintf("CASE WHEN pg_catalog.get_byte(%s, %d) = 1 THEN t.%s ELSE %s END", b.mask, index, b.Columns[index].name, value)
}

// getAssignments returns the SET list, and the conditions under which it suffices: UPDATE cannot
// assign a GENERATED ALWAYS AS IDENTITY column, so that must keep its value. For a trigger with a column list,
// it assigns the columns that built-in replication does: all but the unchanged TOAST values.
func (b *builder) getAssignments() (assignments, conditions []string) {
	var keyAssignment []string
	for index, column := range b.Columns {
		assignment := column.name + " = " + b.getAssignedValue(index)
		isSameKey := !b.shape.hasOld && slices.Contains(b.matchColumns, index)
		switch {
		case column.isIdentityAlways && isSameKey, b.shape.omittedColumns.hasColumn(index), strings.ContainsRune(b.shape.unchangedColumns, rune(index)):
		case column.isIdentityAlways:
			conditions = append(conditions, "t."+assignment)
		case isSameKey && !b.hasColumnTriggers:
			keyAssignment = []string{assignment}
		default:
			assignments = append(assignments, assignment)
		}
	}
	if assignments == nil {
		return keyAssignment, conditions
	}
	return assignments, conditions
}

// buildMerge changes rows in parameter order. Its INSERT action makes the join an outer join, so
// the parameters always drive an index lookup, whatever the table's statistics say. UPDATE ... FROM
// would scan a table that was empty when analyzed, once for each statement, and compare all pairs.
func (b *builder) buildMerge() string {
	var sql strings.Builder
	source, condition := b.getMergeJoin()
	fmt.Fprintf(&sql, "MERGE INTO %s t USING %s ON %s", b.name, source, condition)
	addAction := func(match string, kind OperationKind, conditions []string, action string) {
		if b.shape.kinds&kind == 0 {
			return
		}
		if b.tag != "" {
			conditions = append(conditions, fmt.Sprintf("%s = %d", b.tag, kind))
		}
		fmt.Fprintf(&sql, " WHEN %s THEN %s", strings.Join(append([]string{match}, conditions...), " AND "), action)
	}
	hasCondition := b.tag != ""
	if b.shape.kinds&Update != 0 {
		assignments, conditions := b.getAssignments()
		conditions = append(conditions, b.listKeptKeyConditions()...)
		action := "DO NOTHING"
		if assignments != nil {
			action = "UPDATE SET " + strings.Join(assignments, ", ")
		} else if b.triggerKinds&Update != 0 {
			conditions = append(conditions, b.formatRaise(causeNoAssignment))
		}
		addAction("MATCHED", Update, conditions, action)
		hasCondition = hasCondition || conditions != nil
	}
	addAction("MATCHED", Delete, nil, "DELETE")
	addAction("NOT MATCHED", Insert, nil, fmt.Sprintf("INSERT %s VALUES (%s)", b.getInsertColumns(), b.getInsertValues()))
	if hasCondition {
		sql.WriteString(" WHEN MATCHED AND " + b.formatRaise(causeOwnStatement) + " THEN DO NOTHING")
	}
	sql.WriteString(" WHEN NOT MATCHED AND " + b.formatRaise(causeMissingRow) + " THEN " + b.formatUnreachableInsert())
	return sql.String()
}

// buildRowChange changes one row with a statement that fires only the triggers of its own kind.
func (b *builder) buildRowChange() string {
	match := strings.Join(slices.Concat([]string{b.getRowCondition()}, b.listKeptKeyConditions()), " AND ")
	requireChange := " SELECT " + b.formatRaise(causeMissingRow) + " WHERE NOT EXISTS (SELECT FROM changed)"
	if b.hasBeforeRowTriggers {
		requireChange = " SELECT" // a trigger may suppress the change, so a statement of kind requireRow has locked the row
	}
	if b.shape.kinds == Delete {
		return fmt.Sprintf("WITH changed AS (DELETE FROM %s t WHERE %s RETURNING 1)", b.name, match) + requireChange
	}
	assignments, conditions := b.getAssignments()
	condition := strings.Join(append([]string{match}, conditions...), " AND ")
	update := fmt.Sprintf("SELECT FROM %s t WHERE %s", b.name, condition)
	if assignments != nil {
		update = fmt.Sprintf("UPDATE %s t SET %s WHERE %s RETURNING 1", b.name, strings.Join(assignments, ", "), condition)
	} else if b.triggerKinds&Update != 0 {
		return "SELECT " + b.formatRaise(causeNoAssignment)
	}
	if conditions == nil {
		return "WITH changed AS (" + update + ")" + requireChange
	}
	if b.triggerKinds.IsChange() {
		found := "SELECT FROM changed"
		if b.hasBeforeRowTriggers {
			found = fmt.Sprintf("SELECT FROM %s t WHERE %s", b.name, condition)
		}
		return fmt.Sprintf("WITH changed AS (%s) SELECT CASE WHEN EXISTS (%s) THEN true WHEN EXISTS (SELECT FROM %s t WHERE %s) THEN %s ELSE %s END",
			update, found, b.name, match, b.formatRaise(causeIdentityChange), b.formatRaise(causeMissingRow))
	}
	// A row whose identity column changes is deleted and inserted, with its unpublished columns.
	names := b.getColumnNames()
	values := make([]string, len(b.Columns))
	for index := range b.Columns {
		values[index] = b.getUpdatedValue(index)
	}
	for _, name := range b.unpublishedColumns {
		names = append(names, name)
		values = append(values, "t."+name)
	}
	return fmt.Sprintf("WITH updated AS (%s), deleted AS (DELETE FROM %s t WHERE NOT EXISTS (SELECT FROM updated) AND %s RETURNING t.*), "+
		"inserted AS (INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM deleted t), "+
		"changed AS (SELECT FROM updated UNION ALL SELECT FROM deleted)",
		update, b.name, match+" AND NOT ("+strings.Join(conditions, " AND ")+")",
		b.Source.Name.Quote(), strings.Join(names, ", "), strings.Join(values, ", ")) + requireChange
}

// formatUnreachableInsert returns a MERGE action whose plan evaluates no default of a published column.
func (t *Table) formatUnreachableInsert() string {
	if len(t.Columns) == 0 {
		return "INSERT DEFAULT VALUES"
	}
	return "INSERT (" + strings.Join(t.getColumnNames(), ", ") + ") OVERRIDING SYSTEM VALUE VALUES (NULL" + strings.Repeat(", NULL", len(t.Columns)-1) + ")"
}
