// Package oracle compares pgfanout's decoding with PostgreSQL's own, pgoutput.
//
// Start a Recorder on a server and run a workload. ReadWAL and NewBootstrap then give a decoder its
// input, ParseEntries turns the decoder's output into Transactions, ReadExpected gets pgoutput's
// Transactions for the same WAL, and Compare reports the first difference.
package oracle

import (
	"fmt"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
)

// Transaction is one entry of a change log, or its equivalent from pgoutput.
type Transaction struct {
	entry.Header
	Changes []Change
	Schema  *schema.Change // pgoutput has no equivalent
}

// Change is one message of a transaction.
type Change struct {
	Kind entry.MessageKind
	// Table is the qualified name. For a Truncate it lists the names, without partitioned tables.
	Table    string
	Old, New []Value // for a AddedColumnValue, New is its one column
	Text     string  // the cause of a Failure, or the options of a Truncate

	// tableRewriteFile identifies the rewrite that an Insert belongs to or directly follows, or is 0.
	tableRewriteFile pg.OID
}

// Value is one column of a row. Generated columns are omitted where pgoutput cannot send them.
type Value struct {
	Column string
	Type   pg.OID
	IsKey  bool
	Form   ValueForm
	Data   string // in binary send format
}

// ValueForm tells what a Value holds. The constants are those of pgoutput's protocol.
type ValueForm byte

// The forms of a value.
const (
	FormNull      ValueForm = 'n'
	FormUnchanged ValueForm = 'u'
	FormBinary    ValueForm = 'b'
	// FormUnsupported is a value of a type that pgfanout does not convert. It equals any data.
	FormUnsupported ValueForm = '?'
)

const restartIdentityText = "RESTART IDENTITY"

func (v Value) String() string {
	if v.Form != FormBinary {
		return fmt.Sprintf("%s=%c", v.Column, v.Form)
	}
	return fmt.Sprintf("%s=%.200q", v.Column, v.Data)
}

func (c Change) String() string {
	return strings.TrimSpace(fmt.Sprintf("%c %s %v %v %s", c.Kind, c.Table, c.Old, c.New, c.Text))
}

func (t Transaction) String() string {
	return fmt.Sprintf("entry %c at %s to %s (XID %d, GID %q, time %d, %d changes)", t.Kind, t.LSN, t.EndLSN, t.XID, t.GID, t.Time, len(t.Changes))
}
