package logcheck

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/testbed/oracle"
)

func newCommit(endLSN pg.LSN, table string) (transaction oracle.Transaction) {
	transaction.Kind, transaction.EndLSN = entry.Commit, endLSN
	transaction.Changes = []oracle.Change{{Table: table}}
	return transaction
}

func TestCompareSelectsUserTransactionsInRange(t *testing.T) {
	for name, test := range map[string]struct {
		logged  []oracle.Transaction
		endLSN  pg.LSN
		isEqual bool
	}{
		"equal":               {[]oracle.Transaction{newCommit(30, "public.items")}, 30, true},
		"other table":         {[]oracle.Transaction{newCommit(30, "public.orders")}, 30, false},
		"missing transaction": {nil, 30, false},
		"nothing to compare":  {nil, 20, false},
	} {
		decoded := []oracle.Transaction{newCommit(10, "public.items"), newCommit(20, "pgfanout.slots"), newCommit(30, "public.items"), newCommit(40, "public.items")}
		if _, err := Compare(decoded, test.logged, 10, test.endLSN); (err == nil) != test.isEqual {
			t.Errorf("%s: expected equality %t, actual error %v", name, test.isEqual, err)
		}
	}
}
