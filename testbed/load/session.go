package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/workload"
)

// verdict is the planned end of a prepared transaction.
type verdict struct {
	gid        string
	isRollback bool
	dueTime    time.Time
	// commitCount is the number of the load's commits before the PREPARE.
	commitCount int64
}

// session is one connection of a Generator, used by one goroutine.
type session struct {
	*pipeline
	generator *Generator
	index     int
	random    *rand.Rand
	gidCount  int
	variables [][]byte
	arguments [][]byte
}

func connect(ctx context.Context, g *Generator, index int) (*session, error) {
	p, err := openPipeline(ctx, g.options.DSN, func() { g.failed.Add(1) })
	if err != nil {
		return nil, err
	}
	scripts := []*workload.Script{{Statements: []workload.Statement{{SQL: "BEGIN"}}}}
	if index <= g.options.ConnectionCount {
		scripts = append(scripts, g.options.Workload.Scripts...)
	}
	if isolated := g.options.Workload.IsolatedScript; isolated != nil {
		scripts = append(scripts, isolated)
	}
	for _, script := range scripts {
		for _, statement := range script.Statements {
			if err := p.prepare(ctx, statement.SQL); err != nil {
				p.close()
				return nil, err
			}
		}
	}
	return &session{pipeline: p, generator: g, index: index, random: rand.New(rand.NewPCG(g.options.Seed, uint64(index)))}, nil
}

func closeSessions(sessions []*session) {
	for _, s := range sessions {
		if s != nil {
			s.close()
		}
	}
}

// runTransactions is a worker's loop.
func (s *session) runTransactions(ctx context.Context) error {
	g := s.generator
	var ordinaryScripts, twoPhaseScripts []*workload.Script
	for _, script := range g.options.Workload.Scripts {
		if script.IsTwoPhase {
			twoPhaseScripts = append(twoPhaseScripts, script)
		} else {
			ordinaryScripts = append(ordinaryScripts, script)
		}
	}
	if len(twoPhaseScripts) == 0 {
		twoPhaseScripts = ordinaryScripts
	}
	countCommit := s.countCommit
	for count := g.acquire(ctx); count > 0; count = g.acquire(ctx) {
		for range count {
			if s.random.Float64() < g.options.TwoPhaseShare {
				s.queueTwoPhase(s.chooseScript(twoPhaseScripts))
				continue
			}
			s.queueScript(s.chooseScript(ordinaryScripts))
			s.queueSync(countCommit)
		}
		if err := s.execute(); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) countCommit(isSuccess bool) {
	if isSuccess {
		s.generator.committed.Add(1)
	}
}

func (s *session) chooseScript(scripts []*workload.Script) *workload.Script {
	var totalWeight float64
	for _, script := range scripts {
		totalWeight += script.Weight
	}
	remainder := s.random.Float64() * totalWeight
	for _, script := range scripts[1:] {
		if remainder -= script.Weight; remainder < 0 {
			return script
		}
	}
	return scripts[0]
}

func (s *session) queueScript(script *workload.Script) {
	for index, draw := range script.Variables {
		if index == len(s.variables) {
			s.variables = append(s.variables, nil)
		}
		s.variables[index] = strconv.AppendInt(s.variables[index][:0], draw(s.random), 10)
	}
	for _, statement := range script.Statements {
		s.arguments = s.arguments[:0]
		for _, index := range statement.VariableIndexes {
			s.arguments = append(s.arguments, s.variables[index])
		}
		s.queueStatement(statement.SQL, s.arguments)
	}
}

// queueTwoPhase queues a transaction, its PREPARE and, unless that is delayed, its verdict.
func (s *session) queueTwoPhase(script *workload.Script) {
	g := s.generator
	s.gidCount++
	v := verdict{gid: fmt.Sprintf("%s_%d_%d", g.gidPrefix, s.index, s.gidCount), isRollback: s.random.Float64() < g.options.RollbackShare}
	isDelayed := false
	if g.options.VerdictDelay > 0 {
		select {
		case g.delayedSlots <- struct{}{}:
			isDelayed = true
			script = g.options.Workload.IsolatedScript
		default:
		}
	}
	s.queueStatement("BEGIN", nil)
	s.queueScript(script)
	s.queueSync(nil)
	s.queueQuery("PREPARE TRANSACTION '"+v.gid+"'", func(isPrepared bool) {
		if isPrepared {
			g.prepared.Add(1)
		}
		if isDelayed && isPrepared {
			v.dueTime = time.Now().Add(g.options.VerdictDelay)
			v.commitCount = g.committed.Load()
			g.delayedVerdicts <- v
		} else if isDelayed {
			<-g.delayedSlots
		}
	})
	if !isDelayed {
		s.queueVerdict(v)
	}
}

func (s *session) queueVerdict(v verdict) {
	if !v.isRollback {
		s.queueQuery("COMMIT PREPARED '"+v.gid+"'", s.countCommit)
		return
	}
	s.queueQuery("ROLLBACK PREPARED '"+v.gid+"'", func(isSuccess bool) {
		if isSuccess {
			s.generator.rolledBack.Add(1)
		}
	})
}

// deliverVerdicts sends each delayed verdict when it is due, or at once after ctx has ended.
func (s *session) deliverVerdicts(ctx context.Context) error {
	for v := range s.generator.delayedVerdicts {
		s.generator.waitUntilDue(ctx, v)
		s.queueVerdict(v)
		if err := s.execute(); err != nil {
			return err
		}
		<-s.generator.delayedSlots
	}
	return nil
}

func (g *Generator) waitUntilDue(ctx context.Context, v verdict) {
	limit := g.options.VerdictCommitCount
	for ctx.Err() == nil && time.Now().Before(v.dueTime) && (limit == 0 || g.committed.Load()-v.commitCount < limit) {
		_ = task.Sleep(ctx, min(time.Until(v.dueTime), 10*time.Millisecond))
	}
}

func (s *session) openTransaction() error {
	s.queueStatement("BEGIN", nil)
	s.queueScript(s.generator.options.Workload.IsolatedScript)
	s.queueSync(nil)
	return s.execute()
}

// holdTransactions commits the open transaction after a random time and opens the next.
func (s *session) holdTransactions(ctx context.Context) error {
	for {
		isStopped := task.Sleep(ctx, time.Duration(s.random.Int64N(2*int64(s.generator.options.OpenDuration)))) != nil
		s.queueQuery("COMMIT", s.countCommit)
		if isStopped {
			return s.execute()
		}
		if err := s.openTransaction(); err != nil {
			return err
		}
	}
}
