package plan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"pgfanout/internal/apply/schedule"
	"pgfanout/internal/apply/target"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
	"pgfanout/testbed/pgserver"
)

// variant is a definition of the model's table.
type variant struct {
	name, alterSQL                                   string
	isFull, isKeyless, hasUniqueCode, hasCheckedBody bool

	table *target.Table
}

func (v *variant) evaluateChecks(version row) error {
	hasBody := version[bodyColumn] != "" && version[bodyColumn] != unchangedValue
	if version[quantityColumn] == invalidValue || v.hasCheckedBody && hasBody && version[quantityColumn] == limitedValue {
		return errConflict
	}
	return nil
}

// loadVariants takes the tables from a server, so that they describe the constraints as in production.
func loadVariants(t *testing.T) []*variant {
	const key = "ADD PRIMARY KEY (id)"
	variants := []*variant{
		{name: "key", alterSQL: key},
		{name: "checked_body", alterSQL: key + ", ADD CHECK (body = '' OR quantity <> 'limited')", hasCheckedBody: true},
		{name: "unique_code", alterSQL: key + ", ADD UNIQUE (code)", hasUniqueCode: true},
		{name: "full_identity", alterSQL: key + ", ADD UNIQUE (code)", isFull: true, hasUniqueCode: true},
		{name: "keyless", alterSQL: "ADD UNIQUE (code)", isFull: true, isKeyless: true, hasUniqueCode: true},
		{name: "sequential", alterSQL: key + "; CREATE RULE unused AS ON INSERT TO sequential DO NOTHING"},
	}
	conn := pgserver.StartForTest(t, pgserver.Options{}).ConnectForTest(t, "postgres")
	text := &schema.Type{OID: datum.TextOID, Namespace: "pg_catalog", Name: "text", Kind: schema.KindBase}
	for _, v := range variants {
		source := &schema.Table{Name: schema.TableName{Namespace: "public", Name: v.name}, Identity: schema.IdentityKey}
		if v.isFull {
			source.Identity = schema.IdentityFull
		}
		for index, name := range []string{"id", "code", "quantity", "body"} {
			source.Columns = append(source.Columns, schema.Column{Name: name, Type: text, TypeModifier: -1, IsKey: v.isFull || index == idColumn})
		}
		_, err := conn.Exec(t.Context(), fmt.Sprintf(
			"CREATE TABLE %s (id text, code text, quantity text NOT NULL CHECK (quantity <> 'invalid'), body text); ALTER TABLE %[1]s %s", v.name, v.alterSQL))
		if err == nil {
			v.table, err = target.Load(t.Context(), conn, source)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return variants
}

// job is a batch and the prepared transaction that commits after it, if any.
type job struct {
	batch      *Batch
	prepared   []target.Operation
	statements []Statement
	tx         *transaction // nil until the job starts
	// expected holds the rows after the batch and after the verdict in a serial execution. An element is
	// nil if that execution has had a conflict.
	expected [2]map[string]row
}

// simulation plans jobs and executes their statements in a random order that the plan permits.
type simulation struct {
	*generator
	t                 *testing.T
	planner           Planner
	serial, parallel  *database
	hasSerialConflict bool
	hasFailed         bool
	jobs              []*job // unfinished, in order
	sequence          int64  // of the last planned job
	completedIndex    schedule.CommitIndex
}

func (s *simulation) executeSerially(operations []target.Operation) map[string]row {
	tx := s.serial.beginTransaction()
	for _, operation := range operations {
		operation.HasUnchanged = true
		s.hasSerialConflict = s.hasSerialConflict || tx.applyOperation(operation) != nil
	}
	if tx.commitRows(); s.hasSerialConflict {
		return nil
	}
	return maps.Clone(s.serial.rows)
}

func (s *simulation) addOperations(planner *Planner, batch *Batch, operations []target.Operation) {
	for _, operation := range operations {
		if err := planner.Add(batch, s.variant.table, operation); err != nil {
			s.t.Fatal(err)
		}
		// The applier forgets while a batch is open, too.
		if planner == &s.planner {
			planner.Forget(s.completedIndex)
		}
	}
	planner.FinishTransaction(batch)
}

func (s *simulation) planJob(maxOperationCount int) {
	s.sequence++
	next := &job{batch: NewBatch(s.sequence, false, 0)}
	operations := s.generateOperations(maxOperationCount)
	s.addOperations(&s.planner, next.batch, operations)
	next.expected[0] = s.executeSerially(operations)
	next.expected[1] = next.expected[0]
	if s.IntN(3) == 0 {
		preparePlanner := Planner{UniqueOrder: s.planner.UniqueOrder, Earlier: &s.planner}
		batch := NewBatch(s.sequence+1, false, 0)
		operations := s.generateOperations(3)
		s.addOperations(&preparePlanner, batch, operations)
		for _, statement := range batch.GetStatements([]schedule.CommitIndex{^schedule.CommitIndex(0)}) {
			next.prepared = append(next.prepared, statement.Operations...)
		}
		keys := preparePlanner.TakeKeys([]Key{})
		if s.IntN(3) == 0 {
			keys = nil
		}
		s.planner.AddVerdict(keys, schedule.GetVerdictIndex(s.sequence))
		next.expected[1] = s.executeSerially(operations)
	}
	s.jobs = append(s.jobs, next)
}

// chooseBoundaries returns the commit index that has passed, and a random subset of the later dependencies.
func (s *simulation) chooseBoundaries(batch *Batch) []schedule.CommitIndex {
	boundaries := []schedule.CommitIndex{s.completedIndex}
	for _, dependency := range batch.ListDependencies() {
		if dependency.Index > s.completedIndex && s.IntN(2) == 0 {
			boundaries = append(boundaries, dependency.Index)
		}
	}
	return boundaries
}

// stepJob performs the next action of a job, unless that must wait.
func (s *simulation) stepJob(index int) error {
	j := s.jobs[index]
	switch {
	case j.tx == nil:
		j.tx = s.parallel.beginTransaction()
		j.statements = j.batch.GetStatements(s.chooseBoundaries(j.batch))
	case len(j.statements) > 0:
		if statement := j.statements[0]; statement.After <= s.completedIndex {
			j.statements = j.statements[1:]
			return j.tx.executeStatement(statement)
		}
	case index > 0:
	case s.completedIndex.IsVerdict():
		s.commitJob(j)
	default:
		j.tx = s.parallel.beginTransaction()
		if err := j.tx.applyOperations(j.prepared); err != nil {
			return err
		}
		s.commitJob(j)
		s.jobs = s.jobs[1:]
	}
	return nil
}

func (s *simulation) commitJob(j *job) {
	j.tx.commitRows()
	s.completedIndex++
	if expected := j.expected[s.completedIndex%2]; expected == nil {
		s.t.Fatalf("commitIndex %d has completedIndex despite a conflict in the serial execution", s.completedIndex)
	} else if !maps.Equal(s.parallel.rows, expected) {
		s.t.Fatalf("rows at commitIndex %d: expected %v, actual %v", s.completedIndex, expected, s.parallel.rows)
	}
}

// runJobs continues with the earlier jobs after one has failed, as the server does.
func (s *simulation) runJobs(jobCount int64, maxOperationCount int) {
	for !s.hasFailed && s.sequence < jobCount || len(s.jobs) > 0 {
		if !s.hasFailed && s.sequence < jobCount && len(s.jobs) < 6 && (len(s.jobs) == 0 || s.IntN(2) == 0) {
			s.planJob(maxOperationCount)
			continue
		}
		index := s.IntN(len(s.jobs))
		err := s.stepJob(index)
		if err == nil {
			continue
		}
		if mayInvent := s.variant.hasUniqueCode && s.planner.UniqueOrder == UniqueOrderNone; !mayInvent && s.jobs[index].expected[1] != nil {
			s.t.Fatalf("job %d fails without a conflict in the serial execution: %v", s.jobs[index].batch.commitIndex.GetSequence(), err)
		}
		for _, aborted := range s.jobs[index:] {
			delete(s.parallel.open, aborted.tx)
		}
		s.jobs = s.jobs[:index]
		s.hasFailed = true
	}
}

func newSimulation(t *testing.T, v *variant, seed uint64, idCount int) *simulation {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), variant: v, rows: map[string]row{}, idCount: idCount, releasedIDs: map[string]bool{}}
	g.generateOperations(20)
	s := &simulation{generator: g, t: t, completedIndex: schedule.GetVerdictIndex(0)}
	s.serial = newDatabase(t, v, g.rows)
	s.parallel = newDatabase(t, v, g.rows)
	return s
}

// divergeRow removes a row from the subscriber, or adds one that the publisher lacks.
func (s *simulation) divergeRow() {
	id := s.chooseID()
	for _, rows := range []map[string]row{s.serial.rows, s.parallel.rows} {
		if _, exists := rows[id]; exists || s.variant.isKeyless {
			delete(rows, id)
		} else {
			rows[id] = row{idColumn: id, quantityColumn: "local"}
		}
	}
}

// A transaction with unknown keys can have changed the unique values that the planner last saw.
func TestBarrierInvalidatesUniqueValues(t *testing.T) {
	table := loadVariants(t)[2].table
	update := target.Operation{Kind: target.Update, New: row{"1", "a", "0"}.encode()}
	var planner Planner
	addOperation := func(batch *Batch, operation target.Operation) {
		if err := planner.Add(batch, table, operation); err != nil {
			t.Fatal(err)
		}
	}
	addOperation(NewBatch(1, false, 0), update)
	planner.AddVerdict(nil, schedule.GetVerdictIndex(1))
	batch := NewBatch(2, false, 0)
	addOperation(batch, target.Operation{Kind: target.Insert, New: row{"2", "b", "0"}.encode()})
	addOperation(batch, target.Operation{Kind: target.Update, New: row{"2", "a", "0"}.encode()})
	addOperation(batch, update)
	addOperation(batch, target.Operation{Kind: target.Delete, Old: row{"2"}.encode()})
	var order string
	for _, statement := range batch.GetStatements(nil) {
		for _, operation := range statement.Operations {
			order += decodeRow(t, operation.GetIdentity())[idColumn]
		}
	}
	if order != "2212" {
		t.Fatalf("order of the affected rows: expected 2212, actual %s", order)
	}
}

func TestUniqueOrderByValueWaitsOnlyForTheValue(t *testing.T) {
	table := loadVariants(t)[2].table
	planner := Planner{UniqueOrder: UniqueOrderByValue}
	for index, test := range []struct {
		kind       target.OperationKind
		id, code   string
		isPrepared bool
		expected   schedule.CommitIndex
	}{
		{kind: target.Insert, id: "1", code: "a"},
		{kind: target.Insert, id: "2", code: "b"},
		{kind: target.Update, id: "1", code: "c", expected: schedule.GetCommitIndex(1)},
		{kind: target.Insert, id: "3", code: "d", isPrepared: true},
		{kind: target.Update, id: "2", code: "a", isPrepared: true, expected: schedule.GetCommitIndex(3)},
		{kind: target.Insert, id: "4", code: "a", expected: schedule.GetVerdictIndex(5)}, // the last one was rolled back
		{kind: target.Delete, id: "2", expected: schedule.GetCommitIndex(6)},
		{kind: target.Insert, id: "5", code: "b", expected: schedule.GetCommitIndex(7)},
		{kind: target.Delete, id: "6"}, // its value is unknown
		{kind: target.Insert, id: "7"},
		{kind: target.Insert, id: "8", code: "e", isPrepared: true, expected: schedule.GetCommitIndex(9)},
	} {
		sequence := int64(index + 1)
		current := &planner
		if test.isPrepared {
			current = &Planner{UniqueOrder: UniqueOrderByValue, Earlier: &planner}
		}
		batch := NewBatch(sequence, false, 0)
		operation := target.Operation{Kind: test.kind, New: row{test.id, test.code, "0"}.encode()}
		if test.kind == target.Delete {
			operation.Old = operation.New
			operation.New = nil
		}
		if err := current.Add(batch, table, operation); err != nil {
			t.Fatal(err)
		}
		if actual := getLastDependency(batch); actual != test.expected {
			t.Errorf("dependency of batch %d: expected %d, actual %d", sequence, test.expected, actual)
		}
		if test.isPrepared {
			planner.AddVerdict(current.TakeKeys(nil), schedule.GetVerdictIndex(sequence))
		}
	}
}

func TestOperationsAfterTruncateDependOnIt(t *testing.T) {
	variants := loadVariants(t)
	truncated := variants[0].table
	var planner Planner
	batch := NewBatch(3, false, 0)
	planner.AddTruncate(batch, []*target.Table{truncated}, false)
	if getLastDependency(batch) != batch.getPredecessorIndex() {
		t.Errorf("dependency of the TRUNCATE: expected %d, actual %d", batch.getPredecessorIndex(), getLastDependency(batch))
	}
	for index, current := range []*Planner{&planner, {Earlier: &planner}} {
		for table, expected := range map[*target.Table]schedule.CommitIndex{truncated: schedule.GetCommitIndex(3), variants[1].table: 0} {
			batch := NewBatch(5, false, 0)
			if err := current.Add(batch, table, target.Operation{Kind: target.Insert, New: row{fmt.Sprint(index), "", "0"}.encode()}); err != nil {
				t.Fatal(err)
			}
			if actual := getLastDependency(batch); actual != expected {
				t.Errorf("dependency of an INSERT into %s: expected %d, actual %d", table.Source.Name, expected, actual)
			}
		}
	}
}

func TestPlanEqualsSerialExecution(t *testing.T) {
	const seedCount = 3000
	variants := loadVariants(t)
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) {
			t.Parallel()
			var seed uint64
			defer func() { t.Logf("last seed: %d", seed) }()
			completedCount := 0
			conflictCount := 0
			for seed = range seedCount {
				s := newSimulation(t, v, seed, 3+int(seed%10))
				switch s.planner.UniqueOrder = UniqueOrder(s.IntN(3)); s.IntN(4) {
				case 0:
					s.divergeRow()
				case 1, 2:
					s.violationRate = 0.02
				}
				if s.runJobs(10, 1+s.IntN(12)*s.IntN(4)); !s.hasFailed {
					completedCount++
				} else if s.hasSerialConflict {
					conflictCount++
				}
			}
			if min(completedCount, conflictCount) < seedCount/10 {
				t.Fatalf("expected %d seeds of each outcome, actual %d completed and %d with a conflict", seedCount/10, completedCount, conflictCount)
			}
		})
	}
	t.Run("tracker generations", func(t *testing.T) {
		newSimulation(t, variants[0], 0, 2*minForgottenCount).runJobs(40, minForgottenCount/2)
	})
}

func getLastDependency(batch *Batch) schedule.CommitIndex {
	dependencies := batch.ListDependencies()
	return dependencies[len(dependencies)-1].Index
}

// An UPDATE that may change a unique value delays the later changes of its table until its own dependency.
func TestVerdictKeepsUniqueValuesThatItsTransactionKept(t *testing.T) {
	table := loadVariants(t)[2].table
	for _, test := range []struct {
		preparedCode, laterCode string
		hasBarrier, isDelayed   bool
	}{
		{preparedCode: "a", laterCode: "a"},
		{preparedCode: "a", laterCode: "a", hasBarrier: true, isDelayed: true},
		{preparedCode: "b", laterCode: "a", isDelayed: true}, // if it commits
		{preparedCode: "b", laterCode: "b", isDelayed: true}, // if it is rolled back
	} {
		var planner Planner
		addUpdate := func(planner *Planner, batch *Batch, id, code string) {
			if err := planner.Add(batch, table, target.Operation{Kind: target.Update, New: row{id, code, "0"}.encode()}); err != nil {
				t.Fatal(err)
			}
		}
		addUpdate(&planner, NewBatch(1, false, 0), "1", "a")
		if test.hasBarrier {
			planner.AddVerdict(nil, schedule.GetVerdictIndex(1))
		}
		preparePlanner := Planner{Earlier: &planner}
		addUpdate(&preparePlanner, NewBatch(3, false, 0), "1", test.preparedCode)
		planner.AddVerdict(preparePlanner.TakeKeys(nil), schedule.GetVerdictIndex(2))
		batch := NewBatch(3, false, 0)
		addUpdate(&planner, batch, "1", test.laterCode)
		addUpdate(&planner, batch, "2", "c")
		if dependencies := batch.ListDependencies(); (len(dependencies) == 1) != test.isDelayed {
			t.Errorf("%+v: actual dependencies %v", test, dependencies)
		}
	}
}

// The index's values are opaque, so any INSERT may need the value of any deleted row.
func TestOnlyInsertsAwaitAPreparedDelete(t *testing.T) {
	table := loadVariants(t)[2].table
	table.HasOpaqueUniqueIndex = true
	var planner Planner
	for index, test := range []struct {
		operation target.Operation
		expected  schedule.CommitIndex
	}{
		{operation: target.Operation{Kind: target.Delete, Old: row{"1"}.encode()}},
		{operation: target.Operation{Kind: target.Delete, Old: row{"2"}.encode()}},
		{operation: target.Operation{Kind: target.Update, New: row{"3", "c", "0"}.encode()}},
		{operation: target.Operation{Kind: target.Insert, New: row{"4", "d", "0"}.encode()}, expected: schedule.GetVerdictIndex(2)},
	} {
		sequence := int64(index + 1)
		preparePlanner := Planner{Earlier: &planner}
		batch := NewBatch(sequence+1, false, 0)
		if err := preparePlanner.Add(batch, table, test.operation); err != nil {
			t.Fatal(err)
		}
		keys := preparePlanner.TakeKeys(nil)
		if actual := max(getLastDependency(batch), planner.GetDependency(keys)); actual != test.expected {
			t.Errorf("dependency of transaction %d: expected %d, actual %d", sequence, test.expected, actual)
		}
		planner.AddVerdict(preparePlanner.TakeReleases(keys), schedule.GetVerdictIndex(sequence))
	}
}

func TestRepeatedInsertAndDeleteOfAKeyLeaveOneProbe(t *testing.T) {
	table := loadVariants(t)[0].table
	var planner Planner
	batch := NewBatch(1, false, 0)
	for range 10 {
		for _, operation := range []target.Operation{{Kind: target.Insert, New: row{"1", "a", "0"}.encode()}, {Kind: target.Delete, Old: row{"1"}.encode()}} {
			if err := planner.Add(batch, table, operation); err != nil {
				t.Fatal(err)
			}
		}
	}
	probeCount := 0
	for _, statement := range batch.GetStatements(nil) {
		if kind := statement.Operations[0].Kind; kind != target.Validate {
			probeCount += len(statement.Operations)
			if kind != target.ProbeKey {
				t.Errorf("kind of a statement: expected %d, actual %d", target.ProbeKey, kind)
			}
		}
	}
	if probeCount != 1 {
		t.Errorf("probes: expected 1, actual %d", probeCount)
	}
}
