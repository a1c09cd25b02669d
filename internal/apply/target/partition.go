package target

import (
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
)

// partition is the subscriber's table or one of its partitions.
//
// An UPDATE or DELETE of a partitioned table locks and initializes every partition, so the writer names the
// lowest partition that it can determine. A wrong choice finds no row or violates the partition's bound, and
// the replay of the failed batch names the table itself.
type partition struct {
	oid         pg.OID
	name        string // as SQL
	isLeaf      bool
	memberCount int // of the partitions below it

	column           int                   // the partition key, or -1 if the writer does not route by it
	lists            map[string]*partition // by routing key
	ranges           []partitionRange      // ascending
	hashes           map[hashBound]*partition
	moduli           []uint64 // of hashes
	nullPartition    *partition
	defaultPartition *partition
}

// partitionRange holds the routing keys from lower up to, but excluding, upper.
type partitionRange struct {
	lower, upper string
	partition    *partition
}

type hashBound struct{ modulus, remainder uint64 }

type partitionRow struct {
	OID, ParentOID pg.OID
	Name           string
	IsLeaf         bool
	IsWritable     bool
	Bound          string // DEFAULT or a FOR VALUES clause
	KeyColumn      string // empty unless the partition key is one column with its default comparison
	KeyColumns     []string
	// IsWritableByOwner refers to the owner of the table, as whom its triggers run.
	IsWritableByOwner bool
}

const isLittleEndianSQL = `pg_catalog.hashtextextended('abcd' COLLATE pg_catalog."C", 0) = -1038429303365892052`

// partitionsSQL keeps the order of relationRow.MemberOIDs, in which parents come first.
const partitionsSQL = `
SELECT member, coalesce((SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = member), 0), c.name, c.is_leaf, c.is_writable, c.bound,
  coalesce((SELECT (SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = member AND attnum = partattrs[0] AND attcollation = partcollation[0])
    FROM pg_catalog.pg_partitioned_table WHERE partrelid = member AND partnatts = 1 AND (partstrat <> 'h' OR ` + isLittleEndianSQL + `)
      AND (SELECT opcdefault FROM pg_catalog.pg_opclass WHERE oid = partclass[0])), ''),
  ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE NOT c.is_leaf AND attrelid = member
    AND attnum = ANY ((SELECT partattrs FROM pg_catalog.pg_partitioned_table WHERE partrelid = member)::int2[])), c.is_writable_by_owner
FROM unnest($2) member, LATERAL (
  SELECT pg_catalog.format('%s.%I', relnamespace::regnamespace, relname), relkind <> 'p',
    relkind <> 'f' AND NOT relhasrules AND ` + isWritableSQL + ` AND NOT pg_catalog.row_security_active(c.oid)
      AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE'),
    coalesce(pg_catalog.pg_get_expr(relpartbound, 0), ''),
    relowner = (SELECT relowner FROM pg_catalog.pg_class WHERE oid = $1) AND ` + isWritableByOwnerSQL + ` AND NOT relforcerowsecurity
  FROM pg_catalog.pg_class c WHERE oid = member OFFSET 0) c(name, is_leaf, is_writable, bound, is_writable_by_owner)`

// boundPattern matches the constants of a FOR VALUES clause.
var boundPattern = regexp.MustCompile(`'(?:[^']|'')*'|[0-9]+|NULL|MINVALUE|MAXVALUE|true|false`)

// orderedTextTypes lists the types whose text sorts as their values do, for years of four digits.
var orderedTextTypes = []pg.OID{datum.DateOID, datum.TimestampOID, datum.TimestamptzOID, datum.UUIDOID}

// getRoutingKey returns a string that compares as the value with the given text does.
func (c *Column) getRoutingKey(text string) string {
	if !isInteger(c.columnType.OID) {
		return text
	}
	number, _ := strconv.ParseInt(text, 10, 64)
	return string(binary.BigEndian.AppendUint64([]byte{0}, uint64(number)^1<<63))
}

// parseConstant returns the routing key of a match of boundPattern other than NULL.
func (c *Column) parseConstant(constant string) string {
	switch {
	case constant == "MINVALUE":
		return ""
	case constant == "MAXVALUE":
		return "\xff"
	case constant == "true" || constant == "false":
		return constant[:1]
	case constant[0] == '\'':
		constant = strings.ReplaceAll(constant[1:len(constant)-1], "''", "'")
	}
	return c.getRoutingKey(constant)
}

func (t tableBuilder) addPartitions(rows []partitionRow) {
	t.root = &partition{oid: t.OID, name: t.Source.Name.Quote(), isLeaf: !t.definition.relation.IsHypertable, column: -1}
	partitions := map[pg.OID]*partition{}
	for index, row := range rows {
		added := &partition{oid: row.OID, name: row.Name, isLeaf: row.IsLeaf, column: t.findRoutingColumn(row.KeyColumn)}
		partitions[row.OID] = added
		keyColumns, _ := t.findColumns(row.KeyColumns)
		for _, column := range keyColumns {
			t.Columns[column].isPartitionKey = t.Columns[column].columnType.hasEquality()
		}
		isWritable := row.IsWritable && (t.ownerRole == "" || row.IsWritableByOwner)
		if t.executorRole == roleConfinement {
			isWritable = row.IsWritable && t.definition.confinementRole.CanWritePartitions
		}
		if index == 0 {
			t.root = added
		} else if parent := partitions[row.ParentOID]; parent.column >= 0 && (!isWritable || !parent.addChild(added, &t.Columns[parent.column], row.Bound)) {
			parent.column = -1
		}
	}
	for index, row := range slices.Backward(rows) {
		current := partitions[row.OID]
		slices.SortFunc(current.ranges, func(left, right partitionRange) int { return strings.Compare(left.lower, right.lower) })
		if index > 0 {
			partitions[row.ParentOID].memberCount += 1 + current.memberCount
		}
	}
}

// findRoutingColumn returns the index of a column whose old value every change has, in the subscriber's text, or -1.
func (t tableBuilder) findRoutingColumn(name string) int {
	index := t.Source.FindColumn(name)
	if !slices.Contains(t.matchColumns, index) {
		return -1
	}
	column := &t.Columns[index]
	oid := column.columnType.OID
	if isInteger(oid) || column.isBytewise && !column.isText && getIntermediateType(t.Source.Columns[index].Type.GetBaseType()) == "" {
		return index
	}
	return -1
}

// addChild reports whether the writer can evaluate the bound.
func (p *partition) addChild(child *partition, column *Column, bound string) bool {
	constants := boundPattern.FindAllString(bound, -1)
	oid := column.columnType.OID
	switch {
	case bound == "DEFAULT":
		p.defaultPartition = child
	case strings.HasPrefix(bound, "FOR VALUES FROM") && len(constants) == 2 && (isInteger(oid) || slices.Contains(orderedTextTypes, oid)):
		p.ranges = append(p.ranges, partitionRange{lower: column.parseConstant(constants[0]), upper: column.parseConstant(constants[1]), partition: child})
	case strings.HasPrefix(bound, "FOR VALUES WITH") && len(constants) == 2:
		modulus, _ := strconv.ParseUint(constants[0], 10, 64)
		remainder, _ := strconv.ParseUint(constants[1], 10, 64)
		if p.hashes == nil {
			p.hashes = map[hashBound]*partition{}
		}
		p.hashes[hashBound{modulus, remainder}] = child
		if !slices.Contains(p.moduli, modulus) {
			p.moduli = append(p.moduli, modulus)
		}
	case strings.HasPrefix(bound, "FOR VALUES IN"):
		if p.lists == nil {
			p.lists = map[string]*partition{}
		}
		for _, constant := range constants {
			if constant == "NULL" {
				p.nullPartition = child
			} else {
				p.lists[column.parseConstant(constant)] = child
			}
		}
	default:
		return false
	}
	return true
}

func (p *partition) findHashChild(typeOID pg.OID, value entry.Value) *partition {
	if value.IsNull() || value.IsUnchanged() {
		return nil
	}
	hash, isKnown := hashPartitionKey(typeOID, value.GetData())
	for _, modulus := range p.moduli {
		if child := p.hashes[hashBound{modulus, hash % modulus}]; child != nil && isKnown {
			return child
		}
	}
	return nil
}

// findChild returns the partition directly below p that stores a value of its key, or nil.
func (t *Table) findChild(p *partition, value entry.Value) *partition {
	if p.hashes != nil {
		return p.findHashChild(t.Source.Columns[p.column].Type.GetBaseType().OID, value)
	}
	if value.IsNull() {
		return cmp.Or(p.nullPartition, p.defaultPartition)
	}
	text, err := datum.AppendText(nil, t.Source.Columns[p.column].Type, value.GetData())
	if err != nil || value.IsUnchanged() {
		return nil
	}
	key := t.Columns[p.column].getRoutingKey(string(text))
	index := sort.Search(len(p.ranges), func(index int) bool { return key < p.ranges[index].upper })
	if index < len(p.ranges) && p.ranges[index].lower <= key {
		return p.ranges[index].partition
	}
	return cmp.Or(p.lists[key], p.defaultPartition)
}

// routeTuple returns the lowest partition to which the writer routes, or nil if the tuple determines none.
func (w *Writer) routeTuple(t *Table, tuple entry.Tuple) *partition {
	if tuple.Split(w.values) != nil {
		return nil
	}
	current := t.root
	for current != nil && current.column >= 0 {
		current = t.findChild(current, w.values[current.column])
	}
	return current
}

// routeOperation is routeTuple for the row of an operation, or nil if that moves to another partition.
func (w *Writer) routeOperation(t *Table, operation *Operation) *partition {
	routed := w.routeTuple(t, operation.GetIdentity())
	if len(operation.Old) > 0 && operation.Kind == Update && routed != w.routeTuple(t, operation.New) {
		return nil
	}
	return routed
}

// writePartitions queues the operations of each partition together. No unique index spans partitions,
// so only a row that moves between two can make their order matter.
func (w *Writer) writePartitions(t *Table, operations []Operation) error {
	// An INSERT takes the defaults of the relation that it names, and a partition can have other ones.
	if len(t.unpublishedColumns) > 0 && slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Kind == Insert }) {
		return w.writeRelation(t, shape{partition: t.root}, operations)
	}
	var partitions []*partition
	groups := map[*partition][]Operation{}
	for _, operation := range operations {
		routed := w.routeOperation(t, &operation)
		if routed == nil {
			if t.HasOtherUniqueIndex {
				return w.writeRelation(t, shape{partition: t.root}, operations)
			}
			routed = t.root
		}
		if groups[routed] == nil {
			partitions = append(partitions, routed)
		}
		groups[routed] = append(groups[routed], operation)
	}
	for _, routed := range partitions {
		if err := w.writeRelation(t, shape{partition: routed}, groups[routed]); err != nil {
			return err
		}
	}
	return nil
}

// getMinArrayLength returns the number of rows from which one statement is faster than one for each row.
// With arrays, the server cannot prune partitions before it has initialized their scans.
func (p *partition) getMinArrayLength() int { return min(4+p.memberCount/4, 20) }

// getScanName returns the name for FROM, UPDATE and MERGE, which excludes inheritance children.
func (p *partition) getScanName() string {
	if p.isLeaf {
		return "ONLY " + p.name
	}
	return p.name
}
