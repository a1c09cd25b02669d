package plan

import (
	"errors"
	"maps"
	"testing"

	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/entry"
)

// The columns of the model's table.
const (
	idColumn = iota
	codeColumn
	quantityColumn
	bodyColumn
	columnCount
)

const (
	// invalidValue violates the CHECK constraint of the quantity column.
	invalidValue = "invalid"
	// limitedValue is a quantity that a CHECK constraint of two columns rejects if the body is not NULL.
	limitedValue = "limited"
	// unchangedValue stands for an unchanged TOAST value.
	unchangedValue = "unchanged"
)

var (
	errConflict = errors.New("conflict")
	errLockWait = errors.New("a unique value is locked by another batch")
)

// row holds one text for each column, or "" for NULL. The zero row is absent.
type row [columnCount]string

func (r row) encode() (tuple entry.Tuple) {
	for _, text := range r {
		switch text {
		case "":
			tuple = entry.AppendNull(tuple)
		case unchangedValue:
			tuple = entry.AppendUnchanged(tuple)
		default:
			tuple = entry.AppendValue(tuple, []byte(text))
		}
	}
	return tuple
}

func decodeRow(t *testing.T, tuple entry.Tuple) (decoded row) {
	if len(tuple) == 0 {
		return decoded
	}
	var values [columnCount]entry.Value
	if err := tuple.Split(values[:]); err != nil {
		t.Fatal(err)
	}
	for index, value := range values {
		decoded[index] = string(value.GetData())
		if value.IsUnchanged() {
			decoded[index] = unchangedValue
		}
	}
	return decoded
}

// database is an in-memory subscriber with one table and READ COMMITTED transactions.
type database struct {
	t       *testing.T
	variant *variant
	rows    map[string]row // committed, by ID
	open    map[*transaction]bool
}

func newDatabase(t *testing.T, v *variant, rows map[string]row) *database {
	return &database{t: t, variant: v, rows: maps.Clone(rows), open: map[*transaction]bool{}}
}

type transaction struct {
	*database
	written     map[string]row
	lockedCodes map[string]bool // acquired or released
}

func (d *database) beginTransaction() *transaction {
	tx := &transaction{database: d, written: map[string]row{}, lockedCodes: map[string]bool{}}
	d.open[tx] = true
	return tx
}

func (tx *transaction) commitRows() {
	for id, written := range tx.written {
		tx.rows[id] = written
		if written == (row{}) {
			delete(tx.rows, id)
		}
	}
	delete(tx.open, tx)
}

func (tx *transaction) readRow(id string) row {
	for other := range tx.open {
		if _, isWritten := other.written[id]; isWritten && other != tx {
			tx.t.Fatalf("row %s is written by two open batches", id)
		}
	}
	if written, isWritten := tx.written[id]; isWritten {
		return written
	}
	return tx.rows[id]
}

func (tx *transaction) acquireCode(code string) error {
	for other := range tx.open {
		if other != tx && other.lockedCodes[code] {
			return errLockWait
		}
	}
	return tx.probeCode(row{codeColumn: code})
}

func (tx *transaction) probeCode(version row) error {
	visible := maps.Clone(tx.rows)
	maps.Copy(visible, tx.written)
	for _, existing := range visible {
		if version[codeColumn] != "" && existing[codeColumn] == version[codeColumn] && existing[idColumn] != version[idColumn] {
			return errConflict
		}
	}
	return nil
}

func (tx *transaction) applyOperation(operation target.Operation) error {
	identity := decodeRow(tx.t, operation.GetIdentity())
	next := decodeRow(tx.t, operation.New)
	if operation.Kind == target.Validate {
		return tx.variant.evaluateChecks(next)
	}
	if operation.Kind == target.ProbeUnique {
		return tx.probeCode(next)
	}
	previous := tx.readRow(identity[idColumn])
	if operation.Kind == target.ProbeKey && previous != (row{}) {
		return errConflict
	} else if operation.Kind == target.ProbeKey {
		return nil
	}
	isFound := previous != row{} && (!tx.variant.isKeyless || previous == identity)
	if isFound == (operation.Kind == target.Insert) {
		return errConflict
	}
	if next[bodyColumn] == unchangedValue {
		// The writer sends NULL for a value that the operation does not declare as unchanged.
		next[bodyColumn] = ""
		if operation.HasUnchanged && operation.Kind == target.Update {
			next[bodyColumn] = previous[bodyColumn]
		}
	}
	if operation.Kind != target.Delete {
		isDuplicate := next[idColumn] != identity[idColumn] && tx.readRow(next[idColumn]) != row{}
		if isDuplicate || next[quantityColumn] == "" || tx.variant.evaluateChecks(next) != nil {
			return errConflict
		}
	}
	if tx.variant.hasUniqueCode && next[codeColumn] != previous[codeColumn] {
		if next[codeColumn] != "" {
			if err := tx.acquireCode(next[codeColumn]); err != nil {
				return err
			}
		}
		tx.lockedCodes[previous[codeColumn]] = true
		tx.lockedCodes[next[codeColumn]] = true
	}
	tx.written[identity[idColumn]] = row{}
	if operation.Kind != target.Delete {
		tx.written[next[idColumn]] = next
	}
	return nil
}

func (tx *transaction) applyOperations(operations []target.Operation) error {
	for _, operation := range operations {
		if err := tx.applyOperation(operation); err != nil {
			return err
		}
	}
	return nil
}

// executeStatement also checks the preconditions of target.Writer.Write.
func (tx *transaction) executeStatement(statement Statement) error {
	if statement.IsRowByRow && len(statement.Operations) != 1 {
		tx.t.Fatalf("operations of an exact statement: expected 1, actual %d", len(statement.Operations))
	}
	indexes := map[string]int{} // of the operation that affects each ID
	for index, operation := range statement.Operations {
		if !statement.IsRowByRow && statement.Table.BarrierKinds&operation.Kind != 0 {
			tx.t.Fatalf("an operation of kind %d needs an exact statement", operation.Kind)
		}
		for _, tuple := range []entry.Tuple{operation.Old, operation.New} {
			if len(tuple) == 0 || !operation.Kind.IsChange() {
				continue
			}
			id := decodeRow(tx.t, tuple)[idColumn]
			if first, isAffected := indexes[id]; isAffected && first != index {
				tx.t.Fatalf("one statement affects row %s twice", id)
			}
			indexes[id] = index
		}
	}
	return tx.applyOperations(statement.Operations)
}
