package oracle

import (
	"fmt"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// Compare returns an error for the first difference between pgoutput's transactions and a change
// log's. It allows for what only the log has: heartbeats, AddedColumnValue messages, rewritten rows and entries without rows. Of
// a prepared transaction that is later rolled back, pgoutput may send any prefix.
func Compare(expected, actual []Transaction) error {
	isRolledBack := map[pg.LSN]bool{}
	isOmitted := map[pg.LSN]bool{}
	for _, transaction := range actual {
		if transaction.Kind == entry.RollbackPrepared {
			isRolledBack[transaction.PrepareLSN] = true
		}
	}
	for _, transaction := range actual {
		transaction.Changes = slices.DeleteFunc(slices.Clone(transaction.Changes), func(change Change) bool { return change.Kind == entry.MessageAddedColumnValue })
		var expectedChanges []Change
		if len(expected) > 0 && expected[0].EndLSN <= transaction.EndLSN {
			expectedChanges = expected[0].Changes
		}
		transaction.Changes, _ = removeRewrittenRows(transaction.Changes, expectedChanges)
		isVerdict := transaction.Kind == entry.CommitPrepared || transaction.Kind == entry.RollbackPrepared
		switch {
		case transaction.Kind == entry.Heartbeat:
		case len(expected) > 0 && expected[0].EndLSN <= transaction.EndLSN:
			if err := compareTransaction(expected[0], transaction, isRolledBack[transaction.LSN]); err != nil {
				return err
			}
			expected = expected[1:]
		case isVerdict && !isOmitted[transaction.PrepareLSN], len(transaction.Changes) > 0 && !isRolledBack[transaction.LSN]:
			return fmt.Errorf("unexpected %s: %.1000s", transaction, fmt.Sprint(transaction.Changes))
		default:
			isOmitted[transaction.LSN] = true
		}
	}
	if len(expected) > 0 {
		return fmt.Errorf("missing %s", expected[0])
	}
	return nil
}

func compareTransaction(expected, actual Transaction, allowsPrefix bool) error {
	// pgoutput sends neither the LSN of a PREPARE with its verdict, nor the start of a rollback's record.
	expected.Timeline = actual.Timeline
	expected.PrepareLSN = actual.PrepareLSN
	if expected.Kind == entry.RollbackPrepared {
		expected.LSN = actual.LSN
	}
	if expected.Header != actual.Header {
		return fmt.Errorf("expected %s, actual %s", expected, actual)
	}
	for index := range min(len(expected.Changes), len(actual.Changes)) {
		a := expected.Changes[index]
		b := actual.Changes[index]
		if !isChangeEqual(a, b) {
			return fmt.Errorf("change %d of %s differs in a value, a type or a key flag:\nexpected %s\nactual   %s", index, actual, a, b)
		}
	}
	if count := len(expected.Changes); count > len(actual.Changes) || (count < len(actual.Changes) && !allowsPrefix) {
		commonCount := min(count, len(actual.Changes))
		unmatched := slices.Concat(expected.Changes[commonCount:], actual.Changes[commonCount:])
		return fmt.Errorf("expected %s, actual %s; the first unmatched change is %s", expected, actual, unmatched[0])
	}
	return nil
}

func isValueEqual(expected, actual Value) bool {
	if actual.Form == FormUnsupported && expected.Form != FormNull && expected.Form != FormUnchanged {
		expected.Form = actual.Form
		expected.Data = actual.Data
	}
	return expected == actual
}

func isChangeEqual(expected, actual Change) bool {
	return expected.Kind == actual.Kind && expected.Table == actual.Table && expected.Text == actual.Text &&
		slices.EqualFunc(expected.Old, actual.Old, isValueEqual) && slices.EqualFunc(expected.New, actual.New, isValueEqual)
}

// removeRewrittenRows removes a prefix of the inserts after each TableRewrite message, since no message marks the
// end of a rewrite. It reports whether the remainder equals expected.
func removeRewrittenRows(actual, expected []Change) (remainder []Change, isEqual bool) {
	start := slices.IndexFunc(actual, func(change Change) bool { return change.tableRewriteFile != 0 })
	if start < 0 {
		return actual, slices.EqualFunc(expected, actual, isChangeEqual)
	}
	end := start
	for end < len(actual) && actual[end].tableRewriteFile == actual[start].tableRewriteFile {
		end++
	}
	for firstKept := end; firstKept >= start && start+end-firstKept <= len(expected); firstKept-- {
		kept := slices.Concat(actual[:start], actual[firstKept:end])
		if slices.EqualFunc(expected[:len(kept)], kept, isChangeEqual) {
			if rest, isEqual := removeRewrittenRows(actual[end:], expected[len(kept):]); isEqual {
				return append(kept, rest...), true
			}
		}
	}
	rest, _ := removeRewrittenRows(actual[end:], nil)
	return slices.Concat(actual[:start], rest), false
}
