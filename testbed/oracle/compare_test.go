package oracle

import (
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

func newHistory() []Transaction {
	newTransaction := func(kind entry.Kind, lsn, prepareLSN pg.LSN, values ...string) Transaction {
		transaction := Transaction{Header: entry.Header{Kind: kind, LSN: lsn, EndLSN: lsn + 8, PrepareLSN: prepareLSN}}
		for _, data := range values {
			transaction.Changes = append(transaction.Changes, Change{Kind: entry.MessageInsert, New: []Value{{Form: FormBinary, Data: data}}})
		}
		return transaction
	}
	return []Transaction{
		newTransaction(entry.Commit, 100, 0, "a", "b"), newTransaction(entry.Prepare, 200, 0, "c"), newTransaction(entry.Commit, 300, 0, "d"),
		newTransaction(entry.CommitPrepared, 400, 200), newTransaction(entry.Prepare, 500, 0, "e", "f"), newTransaction(entry.RollbackPrepared, 600, 500),
	}
}

func TestCompareReportsEachDifference(t *testing.T) {
	for name, change := range map[string]func(history []Transaction) []Transaction{
		"lost transaction":       func(h []Transaction) []Transaction { return h[1:] },
		"lost verdict":           func(h []Transaction) []Transaction { return h[:5] },
		"duplicated transaction": func(h []Transaction) []Transaction { return slices.Insert(h, 0, h[0]) },
		"duplicated verdict":     func(h []Transaction) []Transaction { return slices.Insert(h, 3, h[3]) },
		"order":                  func(h []Transaction) []Transaction { h[1], h[2] = h[2], h[1]; return h },
		"lost row":               func(h []Transaction) []Transaction { h[0].Changes = h[0].Changes[:1]; return h },
		"additional row":         func(h []Transaction) []Transaction { h[1].Changes = append(h[1].Changes, h[0].Changes...); return h },
		"value":                  func(h []Transaction) []Transaction { h[2].Changes[0].New[0].Data = "x"; return h },
		"verdict":                func(h []Transaction) []Transaction { h[3].Kind = entry.RollbackPrepared; return h },
		"GID":                    func(h []Transaction) []Transaction { h[1].GID = "x"; return h },
	} {
		if Compare(newHistory(), change(newHistory())) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestCompareAllowsWhatPgoutputOmits(t *testing.T) {
	expected := newHistory()
	expected[4].Changes = expected[4].Changes[:1]
	actual := append(newHistory(), Transaction{Header: entry.Header{Kind: entry.Commit, LSN: 700, EndLSN: 708}, Changes: []Change{{Kind: entry.MessageAddedColumnValue}}})
	if err := Compare(expected, actual); err != nil {
		t.Fatal(err)
	}
}
