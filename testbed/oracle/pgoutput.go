package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
)

// pgoutputRelation is the content of a Relation message.
type pgoutputRelation struct {
	name    string
	columns []Value // without forms and data
}

// pgoutputParser converts the messages of the logical replication protocol, version 3.
type pgoutputParser struct {
	relations    map[uint64]pgoutputRelation
	transactions []Transaction

	src         []byte // the remainder of the current message
	isTruncated bool
}

func (p *pgoutputParser) readBytes(length int) (data []byte) {
	if length > len(p.src) {
		p.src = nil
		p.isTruncated = true
		return nil
	}
	data = p.src[:length]
	p.src = p.src[length:]
	return data
}

// readInteger reads a big-endian integer of the given size.
func (p *pgoutputParser) readInteger(size int) (value uint64) {
	for _, digit := range p.readBytes(size) {
		value = value<<8 | uint64(digit)
	}
	return value
}

func (p *pgoutputParser) readString() string {
	text, _, _ := bytes.Cut(p.src, []byte{0})
	p.readBytes(len(text) + 1)
	return string(text)
}

func (p *pgoutputParser) parseMessage(message []byte) error {
	p.src = message
	switch kind := p.readInteger(1); {
	case kind == 'B':
		header := entry.Header{Kind: entry.Commit, LSN: pg.LSN(p.readInteger(8)), Time: pg.Timestamp(p.readInteger(8)), XID: pg.XID(p.readInteger(4))}
		p.transactions = append(p.transactions, Transaction{Header: header})
	case kind == 'b':
		p.readTwoPhaseHeader(entry.Prepare)
	case kind == 'K':
		p.readTwoPhaseHeader(entry.CommitPrepared)
	case kind == 'r':
		p.readTwoPhaseHeader(entry.RollbackPrepared)
	case kind == 'R':
		p.readRelation()
	case kind == 'P' || kind == 'Y' || kind == 'O': // the end of a PREPARE, a type, an origin
	case len(p.transactions) == 0:
		return fmt.Errorf("pgoutput message %q precedes the first transaction", rune(kind))
	default:
		p.readTransactionMessage(byte(kind), &p.transactions[len(p.transactions)-1])
	}
	if p.isTruncated {
		return fmt.Errorf("malformed pgoutput message %.40q", message)
	}
	return nil
}

func (p *pgoutputParser) readTwoPhaseHeader(kind entry.Kind) {
	if kind != entry.Prepare {
		p.readBytes(1) // flags
	}
	header := entry.Header{Kind: kind, LSN: pg.LSN(p.readInteger(8)), EndLSN: pg.LSN(p.readInteger(8))}
	if kind == entry.RollbackPrepared {
		p.readBytes(8) // the time of the PREPARE
	}
	header.Time = pg.Timestamp(p.readInteger(8))
	header.XID = pg.XID(p.readInteger(4))
	header.GID = p.readString()
	p.transactions = append(p.transactions, Transaction{Header: header})
}

func (p *pgoutputParser) readRelation() {
	oid := p.readInteger(4)
	relation := pgoutputRelation{name: cmp.Or(p.readString(), "pg_catalog") + "." + p.readString()}
	p.readBytes(1) // replica identity
	for range p.readInteger(2) {
		relation.columns = append(relation.columns, Value{IsKey: p.readInteger(1) == 1, Column: p.readString(), Type: pg.OID(p.readInteger(4))})
		p.readBytes(4) // type modifier
	}
	p.relations[oid] = relation
}

func (p *pgoutputParser) readTransactionMessage(kind byte, transaction *Transaction) {
	switch kind {
	case 'C':
		p.readBytes(1 + 8) // flags, LSN
		transaction.EndLSN = pg.LSN(p.readInteger(8))
	case 'T':
		transaction.Changes = append(transaction.Changes, p.readTruncate())
	case 'I', 'U', 'D':
		relation := p.relations[p.readInteger(4)]
		change := Change{Kind: entry.MessageKind(kind), Table: relation.name}
		for len(p.src) > 0 {
			if p.readInteger(1) == 'N' {
				change.New = p.readTuple(relation)
			} else {
				change.Old = p.readTuple(relation)
			}
		}
		transaction.Changes = append(transaction.Changes, change)
	default:
		p.isTruncated = true
	}
}

func (p *pgoutputParser) readTruncate() Change {
	change := Change{Kind: entry.MessageTruncate}
	p.readBytes(4) // the number of relations
	if p.readInteger(1)&2 != 0 {
		change.Text = restartIdentityText
	}
	var names []string
	for len(p.src) > 0 {
		names = append(names, p.relations[p.readInteger(4)].name)
	}
	change.Table = strings.Join(names, " ")
	return change
}

func (p *pgoutputParser) readTuple(relation pgoutputRelation) []Value {
	values := slices.Clone(relation.columns)
	if p.readInteger(2) != uint64(len(values)) {
		p.isTruncated = true
	}
	for index := range values {
		value := &values[index]
		value.Form = ValueForm(p.readInteger(1))
		if value.Form != FormNull && value.Form != FormUnchanged {
			value.Data = string(p.readBytes(int(p.readInteger(4))))
		}
	}
	return values
}
