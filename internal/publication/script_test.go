package publication

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// script builds a change log from the commands of a file in testdata/scripts:
//
//	table NAME OID COLUMN... [/parent=OID] [/partitioned] [/full] [/namespace=OID]
//	version HANDLE OID COLUMN...     a descriptor that is not part of the state
//	publication NAME [OID[:NUMBER,...][?FILTER]]... [/all] [/via_root] [/generated] [/publish=iudt] [/namespace=OID]
//	drop_table OID, drop_publication NAME
//	start PUBLICATION... [/excluded=NAME] [/fixed=NAME]
//	begin KIND, end
//	schema [/created=OID,...] [/rewritten=OID,...] [/rewritten=OID,...]     carries the definitions since the last one
//	prepared_schema [OPTION...]      the same, but the next schema carries them again
//	tableRewrite OID [/earlier]
//	insert TABLE NEW, update TABLE [OLD] NEW, delete TABLE OLD
//	truncate TABLE..., fill TABLE INDEX VALUE, failure OID
//
// A COLUMN is NAME[*][:text|:unknown|:stored|:virtual], or - for a dropped one; * marks the key. A FILTER
// is NUMBER=INTEGER, NUMBER=TEXT or NUMBER/INTEGER, which tests INTEGER / column = 1. A tuple is a list of
// values, with null, and toast for an unchanged value.
type script struct {
	tables       map[string]*schema.Table
	publications map[string]schema.Publication
	change       schema.Change
	state        *schema.State
	log          []byte // since the last end
	lsn          pg.LSN
}

func newScript() *script {
	return &script{
		tables: map[string]*schema.Table{}, publications: map[string]schema.Publication{},
		state: &schema.State{Database: schema.Database{MajorVersion: 18, Encoding: "UTF8", LocaleProvider: 'c', Collate: "C", CharacterType: "C"}},
	}
}

type command struct {
	name      string
	arguments []string
	options   map[string]string
}

func parseCommand(line string) command {
	fields := strings.Fields(line)
	c := command{name: fields[0], options: map[string]string{}}
	for _, field := range fields[1:] {
		if option, isOption := strings.CutPrefix(field, "/"); isOption {
			name, value, _ := strings.Cut(option, "=")
			c.options[name] = cmp.Or(value, "true")
		} else {
			c.arguments = append(c.arguments, field)
		}
	}
	return c
}

func parseNumbers[T ~int16 | ~uint32](text string) (numbers []T) {
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		number, err := strconv.Atoi(field)
		if err != nil {
			panic(err)
		}
		numbers = append(numbers, T(number))
	}
	return numbers
}

func parseOID(text string) pg.OID { return parseNumbers[pg.OID](cmp.Or(text, "0"))[0] }

func parseNames(text string) (names []schema.TableName) {
	for name := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		names = append(names, schema.TableName{Namespace: "public", Name: name})
	}
	return names
}

var (
	integerType = &schema.Type{OID: datum.Int4OID, Namespace: "pg_catalog", Name: "int4", Kind: schema.KindBase, Storage: schema.Storage{Length: 4, Alignment: 4}}
	textType    = &schema.Type{OID: datum.TextOID, Namespace: "pg_catalog", Name: "text", Kind: schema.KindBase, Storage: schema.Storage{Length: -1, Alignment: 4}}
	unknownType = &schema.Type{OID: 90000, Namespace: "public", Name: "custom", Kind: schema.KindBase, Storage: schema.Storage{Length: -1, Alignment: 4}}
)

func parseTable(c command) *schema.Table {
	table := &schema.Table{OID: parseOID(c.arguments[1]), Name: parseNames(c.arguments[0])[0], Identity: schema.IdentityNone}
	for index, field := range c.arguments[2:] {
		name, kind, _ := strings.Cut(field, ":")
		column := schema.Column{
			Number: int16(index + 1), Type: cmp.Or(map[string]*schema.Type{"text": textType, "unknown": unknownType}[kind], integerType),
			Generated: map[string]uint8{"stored": 's', "virtual": 'v'}[kind],
		}
		column.Name, column.IsKey = strings.CutSuffix(name, "*")
		if column.IsKey {
			table.Identity = schema.IdentityKey
		}
		if c.options["full"] != "" {
			table.Identity = schema.IdentityFull
			column.IsKey = true
		}
		if name != "-" {
			table.Columns = append(table.Columns, column)
		}
	}
	return table.Seal()
}

func formatConstantNode(typeOID pg.OID, data []byte) string {
	return fmt.Sprintf("{CONST :consttype %d :constisnull false :constvalue %d [ %s ]}", typeOID, len(data), strings.Trim(fmt.Sprintf("%d", data), "[]"))
}

func formatIntegerNode(number int) string {
	return formatConstantNode(datum.Int4OID, binary.LittleEndian.AppendUint64(nil, uint64(number)))
}

func formatOperatorNode(functionOID, resultOID pg.OID, left, right string) string {
	return fmt.Sprintf("{OPEXPR :opfuncid %d :opresulttype %d :inputcollid 100 :args (%s %s)}", functionOID, resultOID, left, right)
}

func formatFilter(filter string) string {
	const int4eq, texteq, int4div = 65, 67, 154
	if filter == "" {
		return ""
	}
	index := strings.IndexAny(filter, "=/")
	column := "{VAR :varattno " + filter[:index] + " :vartype %d}"
	constant := filter[index+1:]
	number, err := strconv.Atoi(constant)
	if err != nil {
		varlena := append(binary.LittleEndian.AppendUint32(nil, uint32(len(constant)+4)<<2), constant...)
		return formatOperatorNode(texteq, datum.BoolOID, fmt.Sprintf(column, datum.TextOID), formatConstantNode(datum.TextOID, varlena))
	}
	left := fmt.Sprintf(column, datum.Int4OID)
	if filter[index] == '/' {
		left = formatOperatorNode(int4div, datum.Int4OID, formatIntegerNode(number), left)
		number = 1
	}
	return formatOperatorNode(int4eq, datum.BoolOID, left, formatIntegerNode(number))
}

func parsePublication(c command) schema.Publication {
	publication := schema.Publication{
		Name: c.arguments[0], IsAllTables: c.options["all"] != "", IsViaRoot: c.options["via_root"] != "",
		HasStoredGenerated: c.options["generated"] != "", Namespaces: parseNumbers[pg.OID](c.options["namespace"]),
	}
	for _, letter := range cmp.Or(c.options["publish"], "iudt") {
		publication.Actions |= 1 << strings.IndexRune("iudt", letter)
	}
	for _, field := range c.arguments[1:] {
		field, filter, _ := strings.Cut(field, "?")
		oid, columns, _ := strings.Cut(field, ":")
		publication.Tables = append(publication.Tables,
			schema.PublishedTable{OID: parseOID(oid), Filter: formatFilter(filter), Columns: parseNumbers[int16](columns)})
	}
	return publication
}

func parseTuple(text string) (tuple entry.Tuple) {
	for field := range strings.SplitSeq(text, ",") {
		if number, err := strconv.Atoi(field); err == nil {
			tuple = entry.AppendValue(tuple, binary.BigEndian.AppendUint32(nil, uint32(number)))
		} else if field == "null" {
			tuple = entry.AppendNull(tuple)
		} else if field == "toast" {
			tuple = entry.AppendUnchanged(tuple)
		} else {
			tuple = entry.AppendValue(tuple, []byte(field))
		}
	}
	return tuple
}

// lastFileNode is the file of the last table rewrite of each table.
const lastFileNode = 2

// takeChange returns the definitions since the last call, and applies them to state.
func (s *script) takeChange(c command) *schema.Change {
	change := s.change
	change.Created = parseNumbers[pg.OID](c.options["created"])
	change.Rewritten = parseNumbers[pg.OID](c.options["rewritten"])
	for _, oid := range parseNumbers[pg.OID](c.options["refilled"]) {
		change.Rewritten = append(change.Rewritten, oid)
		change.TableRewrites = append(change.TableRewrites, schema.TableRewrite{Table: oid, FileNode: lastFileNode})
	}
	for _, name := range slices.Sorted(maps.Keys(s.publications)) {
		change.Publications = append(change.Publications, s.publications[name])
	}
	s.change = schema.Change{}
	s.state = s.state.Apply(&change)
	return &change
}

func (s *script) defineTable(handle string) schema.TableID {
	s.log = entry.AppendTable(s.log, s.tables[handle])
	return s.tables[handle].ID
}

var entryKinds = map[string]entry.Kind{
	"commit": entry.Commit, "prepare": entry.Prepare, "commit_prepared": entry.CommitPrepared,
	"rollback_prepared": entry.RollbackPrepared, "heartbeat": entry.Heartbeat, "gap": entry.Gap,
}

func (s *script) runCommand(c command) {
	switch c.name {
	case "table":
		s.tables[c.arguments[0]] = parseTable(c)
		s.change.Relations = append(s.change.Relations, schema.Relation{
			Table: s.tables[c.arguments[0]], Namespace: parseOID(c.options["namespace"]), Parent: parseOID(c.options["parent"]),
			IsPartitioned: c.options["partitioned"] != "",
		})
	case "version":
		s.tables[c.arguments[0]] = parseTable(c)
	case "publication":
		s.publications[c.arguments[0]] = parsePublication(c)
	case "drop_table":
		s.change.Dropped = append(s.change.Dropped, parseOID(c.arguments[0]))
	case "drop_publication":
		delete(s.publications, c.arguments[0])
	case "start":
		s.takeChange(c)
	default:
		s.appendMessage(c)
	}
}

func (s *script) appendMessage(c command) {
	switch c.name {
	case "begin":
		s.lsn += 2
		s.log = entry.AppendBegin(s.log, &entry.Header{Kind: entryKinds[c.arguments[0]], LSN: s.lsn - 1, EndLSN: s.lsn})
	case "end":
		s.log = entry.AppendEnd(s.log)
	case "schema":
		s.log = entry.AppendSchema(s.log, s.takeChange(c))
	case "prepared_schema":
		s.log = entry.AppendPreparedSchema(s.log, new(*s).takeChange(c))
	case "refill":
		tableRewrite := schema.TableRewrite{Table: parseOID(c.arguments[0]), FileNode: lastFileNode}
		if c.options["earlier"] != "" {
			tableRewrite.FileNode--
		}
		s.log = entry.AppendTableRewrite(s.log, tableRewrite)
	case "insert", "update", "delete":
		row := entry.Row{Table: s.defineTable(c.arguments[0])}
		if c.name == "delete" || len(c.arguments) == 3 {
			row.Old = parseTuple(c.arguments[1])
		}
		if c.name != "delete" {
			row.New = parseTuple(c.arguments[len(c.arguments)-1])
		}
		s.log = entrytest.AppendRow(s.log, entry.MessageKind(strings.ToUpper(c.name)[0]), row)
	case "truncate":
		var truncate entry.Truncate
		for _, handle := range c.arguments {
			truncate.Tables = append(truncate.Tables, s.defineTable(handle))
		}
		s.log = entry.AppendTruncate(s.log, truncate)
	case "fill":
		fill := entry.AddedColumnValue{Table: s.defineTable(c.arguments[0]), ColumnIndex: uint16(parseOID(c.arguments[1])), Value: entry.Value(parseTuple(c.arguments[2]))}
		s.log = entry.AppendAddedColumnValue(s.log, fill)
	case "failure":
		s.log = entry.AppendFailure(s.log, entry.Failure{Table: parseOID(c.arguments[0]), Error: failure.New(failure.CodeUnclassified, "from the decoder for %s", c.arguments[0])})
	default:
		panic("unknown command " + c.name)
	}
}
