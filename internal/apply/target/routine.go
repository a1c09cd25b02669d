package target

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

const (
	// maxSlotCount leaves one of a procedure's 100 parameters for the branch numbers.
	maxSlotCount = 99
	// maxBranchCount bounds the cost of a further branch, which makes the server plan all others again.
	maxBranchCount = 64
	// minResetCallCount is the number of calls after which a full routine discards its branches.
	minResetCallCount = 1000
)

// canCreateRoutineSQL is the condition that a temporary procedure can be created, and that no event trigger observes it.
const canCreateRoutineSQL = `pg_catalog.has_database_privilege(pg_catalog.current_database(), 'TEMPORARY')
  AND NOT EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE oid > 0 AND evtenabled IN ('R', 'A'))`

// Routine runs consecutive small transactions in one call of a temporary procedure, where a statement and a commit
// cost half as much as in messages of their own (journal/subscriber-triggers.md).
//
// The procedure loops over an array of branch numbers. Each branch is a statement for one row, which takes its parameters
// from the same position of further arrays, the slots:
//
//	FOREACH v1, v2, v3 IN ARRAY ARRAY(SELECT ROW(unnest($1), unnest($2), unnest($3))) LOOP
//	  IF v1 < 1 THEN COMMIT; INSERT INTO pgfanout.positions ...; ELSE UPDATE item t SET code = v2 WHERE t.id = v3; END IF;
//	END LOOP; COMMIT;
type Routine struct {
	Writer *Writer

	branches      []branch
	branchNumbers map[branchKey]int
	slots         []slot
	version       int    // of the last procedure, or 0
	callSQL       string // empty if the procedure lacks a branch
	callCount     int    // of that procedure

	numbers input // the branch of each statement of the next call
	// statementCount counts those, and finishedCount the ones before the current transaction.
	statementCount, finishedCount int
}

// branchKey identifies a branch. The zero key is that of StartTransaction.
type branchKey struct {
	table *Table
	shape shape
}

type branch struct {
	sql         string
	slotIndexes []int // for each parameter
	sizeClass   uint8
}

type slot struct {
	input
	typeName string
	// elementCount can be below the number of statements, which stands for NULLs.
	elementCount int
	// finishedSize and finishedCount are len(elements) and elementCount before the current transaction.
	finishedSize, finishedCount int
}

// Parameter is a value in its send format.
type Parameter struct {
	Type     pg.OID
	TypeName string
	Data     []byte
}

// StartTransaction commits the previous transaction, and starts the next with sql, which must always be the same.
func (r *Routine) StartTransaction(sql string, parameters ...Parameter) {
	if r.statementCount == 0 && len(r.branches) >= maxBranchCount && r.callCount >= minResetCallCount {
		*r = Routine{Writer: r.Writer, version: r.version}
	}
	r.finishedCount = r.statementCount
	for index := range r.slots {
		s := &r.slots[index]
		s.finishedSize, s.finishedCount = len(s.elements), s.elementCount
	}
	if r.branches == nil {
		r.addBranch(branchKey{}, parameters, func(expressions []string) string {
			var replacements []string
			for index, expression := range slices.Backward(expressions) {
				replacements = append(replacements, fmt.Sprint("$", index+1), expression)
			}
			return "COMMIT; " + strings.NewReplacer(replacements...).Replace(sql) + ";"
		})
	}
	for index, slotIndex := range r.branches[0].slotIndexes {
		s := r.addElement(slotIndex)
		s.elements = append(binary.BigEndian.AppendUint32(s.elements, uint32(len(parameters[index].Data))), parameters[index].Data...)
	}
	r.addStatement(0)
}

// CancelTransaction undoes the last StartTransaction and the operations since.
func (r *Routine) CancelTransaction() {
	const numberSize = 8 // with its length
	r.statementCount = r.finishedCount
	r.numbers.elements = r.numbers.elements[:numberSize*r.statementCount]
	for index := range r.slots {
		s := &r.slots[index]
		s.elements, s.elementCount = s.elements[:s.finishedSize], s.finishedCount
	}
}

// AddOperation reports false if only Writer.Write can run the operation. The transaction must then be canceled.
func (r *Routine) AddOperation(t *Table, operation *Operation) bool {
	w := r.Writer
	s, isSupported := w.getRoutineShape(t, operation)
	if !isSupported {
		return false
	}
	w.inputs = w.inputs[:0]
	if operation.Kind.IsChange() {
		if w.resetInputs(t, &s); w.appendOperation(t, &s, operation) != nil {
			return false
		}
	}
	key := branchKey{table: t, shape: s}
	number, exists := r.branchNumbers[key]
	if !exists {
		number = len(r.branches)
		parameters, hasSlotTypes := t.listSlotTypes(w.inputs)
		if !hasSlotTypes || !r.addBranch(key, parameters, func(expressions []string) string { return newBuilder(t, new(s), expressions...).buildBranch() }) {
			return false
		}
	}
	if operation.Kind == Insert {
		t.insertedCount.Add(1)
	} else if sizeClass := t.getSizeClass(); sizeClass != r.branches[number].sizeClass {
		r.branches[number].sizeClass = sizeClass
		r.callSQL = ""
	}
	for index, slotIndex := range r.branches[number].slotIndexes {
		s := r.addElement(slotIndex)
		s.elements = append(s.elements, w.inputs[index].elements...)
	}
	r.addStatement(number)
	return true
}

// getRoutineShape supports the statements that need no lock before them, and have a good plan in plannerDefault.
func (w *Writer) getRoutineShape(t *Table, operation *Operation) (s shape, isSupported bool) {
	s = shape{partition: t.root, isSingleRow: true}
	w.resizeValues(t)
	if w.addToShape(t, &s, operation) != nil || !t.definition.relation.CanCreateRoutine || t.refusesMerge {
		return s, false
	}
	if s.kinds&(Update|Delete) == 0 {
		return s, s.kinds == Insert || s.kinds == FireDeferredTriggers
	}
	if t.root.column >= 0 {
		s.partition = w.routeOperation(t, operation)
	}
	return s, t.Key != nil && s.partition != nil && s.partition.isLeaf && !w.scansBackward(t, &s)
}

// listSlotTypes returns built-in types only, because the procedure's dependency on another would block DROP TYPE.
func (t *Table) listSlotTypes(inputs []input) (parameters []Parameter, hasSlotTypes bool) {
	for _, input := range inputs {
		parameter := Parameter{Type: input.elementType, TypeName: "bytea"} // of the mask
		if index := slices.IndexFunc(t.Columns, func(column Column) bool { return column.parameterType == input.elementType }); index >= 0 {
			column := &t.Columns[index]
			parameter.TypeName = column.baseType
			if column.isText || column.columnType.Kind == schema.KindEnum {
				parameter = Parameter{Type: datum.TextOID, TypeName: "text"}
			}
		}
		if parameter.Type >= pg.FirstNormalOID {
			return nil, false
		}
		parameters = append(parameters, parameter)
	}
	return parameters, true
}

// addBranch gives each parameter a slot of its type, and passes their expressions to buildSQL.
func (r *Routine) addBranch(key branchKey, parameters []Parameter, buildSQL func(expressions []string) string) (isAdded bool) {
	var added branch
	var expressions []string
	slots := r.slots
	for _, parameter := range parameters {
		index := 0
		for index < len(slots) && (slots[index].elementType != parameter.Type || slices.Contains(added.slotIndexes, index)) {
			index++
		}
		if index == maxSlotCount {
			return false
		} else if index == len(slots) {
			slots = append(slots, slot{input: input{elementType: parameter.Type}, typeName: parameter.TypeName})
		}
		added.slotIndexes = append(added.slotIndexes, index)
		expressions = append(expressions, fmt.Sprint("pgfanout_", index+2))
	}
	if len(r.branches) >= maxBranchCount {
		return false
	}
	if r.branchNumbers == nil {
		r.branchNumbers = map[branchKey]int{}
	}
	added.sql = buildSQL(expressions)
	r.branchNumbers[key] = len(r.branches)
	r.branches = append(r.branches, added)
	r.slots = slots
	r.callSQL = ""
	return true
}

// addElement returns the slot, to which the caller appends the element for the next statement.
func (r *Routine) addElement(slotIndex int) *slot {
	s := &r.slots[slotIndex]
	for ; s.elementCount < r.statementCount; s.elementCount++ {
		s.elements = binary.BigEndian.AppendUint32(s.elements, nullLength)
	}
	s.elementCount++
	return s
}

func (r *Routine) addStatement(branchNumber int) {
	r.numbers.elements = binary.BigEndian.AppendUint32(append(r.numbers.elements, 0, 0, 0, 4), uint32(branchNumber))
	r.statementCount++
}

// buildBranch returns PL/pgSQL. A plain statement is faster than MERGE, but FOUND is also false if a trigger suppresses it.
func (b *builder) buildBranch() (sql string) {
	requireRow := "; IF NOT FOUND THEN PERFORM " + b.formatRaise(causeMissingRow) + "; END IF"
	assignments, conditions := b.getAssignments()
	isPlain := !b.hasBeforeRowTriggers && b.shape.partition == b.root
	switch {
	case b.shape.kinds == FireDeferredTriggers:
		sql = fireDeferredTriggersSQL
	case b.shape.kinds == Delete && isPlain:
		sql = fmt.Sprintf("DELETE FROM %s t WHERE %s", b.name, b.getKeyCondition()) + requireRow
	case b.shape.kinds == Update && isPlain && assignments != nil && conditions == nil && !b.shape.keepsDeferrableKeys:
		sql = fmt.Sprintf("UPDATE %s t SET %s WHERE %s", b.name, strings.Join(assignments, ", "), b.getKeyCondition()) + requireRow
	default:
		sql = b.build()
	}
	if role := b.getRole(b.shape.kinds); role != "" {
		sql = "SET ROLE " + role + "; " + sql + "; RESET ROLE"
	}
	return sql + ";"
}

// formatDispatch returns a binary search for the branch, since each transaction initializes every condition that it evaluates.
func formatDispatch(branches []branch, firstNumber int) string {
	if len(branches) == 1 {
		return branches[0].sql
	}
	middle := len(branches) / 2
	return fmt.Sprintf("IF pgfanout_1 < %d THEN %s\nELSE %s END IF;",
		firstNumber+middle, formatDispatch(branches[:middle], firstNumber), formatDispatch(branches[middle:], firstNumber+middle))
}

func (r *Routine) createProcedure() {
	conn := r.Writer.Conn
	if r.version > 0 {
		conn.ParseUnnamed(fmt.Sprintf("DROP PROCEDURE pg_temp.pgfanout_%d", r.version))
		conn.QueueUnnamed()
	}
	r.version++
	types, arguments := "int4[]", "$1"
	declarations, variables, fields := "pgfanout_1 int4;", "pgfanout_1", "pg_catalog.unnest($1)"
	for index, s := range r.slots {
		declarations += fmt.Sprintf(" pgfanout_%d %s;", index+2, s.typeName)
		variables += fmt.Sprint(", pgfanout_", index+2)
		fields += fmt.Sprintf(", pg_catalog.unnest($%d)", index+2)
		types += ", " + s.typeName + "[]"
		arguments += fmt.Sprint(", $", index+2)
	}
	body := "#variable_conflict use_variable\nDECLARE " + declarations + " BEGIN FOREACH " + variables + " IN ARRAY ARRAY(SELECT ROW(" + fields + ")) LOOP " +
		formatDispatch(r.branches, 0) + " END LOOP; COMMIT; END"
	conn.ParseUnnamed(fmt.Sprintf("CREATE PROCEDURE pg_temp.pgfanout_%d(%s) LANGUAGE plpgsql AS %s", r.version, types, pg.QuoteLiteral(body)))
	conn.QueueUnnamed()
	r.callSQL = fmt.Sprintf("CALL pg_temp.pgfanout_%d(%s)", r.version, arguments)
	r.callCount = 0
}

// QueueCall commits the connection's open transaction, and then runs and commits the routine's.
func (r *Routine) QueueCall() {
	conn := r.Writer.Conn
	r.Writer.setPlannerMode(plannerDefault)
	if r.callSQL == "" {
		r.createProcedure()
	}
	conn.Queue("COMMIT")
	conn.StartStatement(r.callSQL, 1+len(r.slots))
	r.numbers.elementType = datum.Int4OID
	r.numbers.appendArray(conn, r.statementCount)
	for index := range r.slots {
		s := &r.slots[index]
		s.appendArray(conn, s.elementCount)
		*s = slot{input: input{elementType: s.elementType}, typeName: s.typeName} // the connection may still refer to the elements
	}
	conn.FinishStatement()
	r.numbers.elements = nil
	r.statementCount = 0
	r.callCount++
}
