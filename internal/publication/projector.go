package publication

import (
	"cmp"
	"fmt"
	"slices"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Projector selects rows and columns as pgoutput does, for a client that follows no DDL and takes no copy from its stream.
// Unlike Filter, it passes a table as soon as that is published, keeps the columns that a row had when it was written, and
// omits the rows of table rewrites.
//
// The change log does not order a transaction's rows and its DDL, so the publications after the transaction apply to all
// of its rows. The earlier publications apply only to a table that the transaction has dropped or detached afterwards.
type Projector struct {
	publications []string
	// previous precedes the DDL of the open transaction, and state follows it. They are equal without DDL.
	previous, state *schema.State
	tables          map[schema.TableID]*schema.Table
	projections     map[schema.TableID]*Projection // nil for a descriptor whose rows are not published
}

// Projection converts the changes of one descriptor of the change log.
type Projection struct {
	// Table has the name of the target, and the published columns.
	Table *schema.Table
	// ReplicaIdentity is pg_class.relreplident.
	ReplicaIdentity byte
	// IsTruncatePublished is false for a partition whose rows are published as those of an ancestor.
	IsTruncatePublished bool

	route *route
}

// NewProjector returns a projector that needs SetStates.
func NewProjector(publications []string) *Projector {
	return &Projector{publications: publications, tables: map[schema.TableID]*schema.Table{}, projections: map[schema.TableID]*Projection{}}
}

// ViewDetached returns a state of the log in which, as for pgoutput, DETACH PARTITION CONCURRENTLY takes effect with its first transaction.
func ViewDetached(state *schema.State) *schema.State {
	return state.DetachPending(func(*schema.State, schema.Relation) schema.DetachStage { return schema.DetachStageDetached })
}

// SetStates sets the states before and after the next transaction.
func (p *Projector) SetStates(previous, state *schema.State) {
	if p.previous != previous || p.state != state {
		p.previous, p.state = previous, state
		clear(p.projections)
	}
}

// DefineTable records the descriptor of a Table message.
func (p *Projector) DefineTable(message entry.Message) error {
	table, err := entry.ParseSharedTable(message)
	if err == nil {
		p.tables[table.ID] = table
	}
	return err
}

// DiscardTables forgets all descriptors, as a Schema message permits.
func (p *Projector) DiscardTables() { clear(p.tables) }

// IsPublished reports whether the slice has a table after the transaction. OID 0 stands for any table.
func (p *Projector) IsPublished(oid pg.OID) bool {
	return oid == 0 || resolveRules(p.state, p.publications, oid) != nil
}

// WasPublished reports whether the slice had a table before the transaction.
func (p *Projector) WasPublished(oid pg.OID) bool {
	return resolveRules(p.previous, p.publications, oid) != nil
}

// FindProjection returns nil if the rows of a descriptor are not published.
func (p *Projector) FindProjection(id schema.TableID) (*Projection, error) {
	projection, isKnown := p.projections[id]
	if isKnown {
		return projection, nil
	}
	input := p.tables[id]
	if input == nil {
		return nil, fmt.Errorf("table descriptor %016x is undefined: %w", id, codec.ErrMalformed)
	}
	projection = p.newProjection(input)
	p.projections[id] = projection
	return projection, nil
}

// chooseState returns the state whose publications apply to the rows of input.
func (p *Projector) chooseState(input *schema.Table) *schema.State {
	earlier := p.previous.Relations.Get(input.OID)
	later, exists := p.state.Relations.Find(input.OID)
	isDetachedLater := earlier.Parent != 0 && input.Origin&schema.OriginDetached == 0 &&
		findRoot(p.previous, earlier).Table.OID != findRoot(p.state, cmp.Or(later, earlier)).Table.OID
	if !exists || isDetachedLater {
		return p.previous
	}
	return p.state
}

func (p *Projector) newProjection(input *schema.Table) *Projection {
	state := p.chooseState(input)
	source, exists := state.Relations.Find(input.OID)
	if !exists || input.Origin&schema.OriginTableRewrite != 0 {
		return nil
	}
	selected, _ := selectPublications(state, p.publications)
	member := resolveMembership(state, selected, source)
	if len(member.publications) == 0 {
		return nil
	}
	relation := state.Relations.Get(member.target)
	if member.target == input.OID {
		relation.Table = input
	} else if earlier := p.previous.Relations.Get(input.OID).Table; earlier != nil && earlier.ID == input.ID && source.Table.ID != input.ID {
		relation.Table = describeAsRoot(input, earlier, cmp.Or(p.previous.Relations.Get(member.target).Table, relation.Table))
	} else {
		relation.Table = describeAsRoot(input, source.Table, relation.Table)
	}
	target := newTarget(&state.Database, relation, member.publications)
	r := &route{input: input, target: &target, source: Source{Table: input, Actions: member.actions}, values: make([]entry.Value, len(input.Columns))}
	r.columnErr = r.wrapError(target.columnListErr)
	r.output = input // the rules must not require a key of the root
	r.insert, r.update, r.delete = r.newRule(schema.ActionInsert), r.newRule(schema.ActionUpdate), r.newRule(schema.ActionDelete)
	// Unlike target.Table, the output keeps the flags of a key that is only partly published.
	columns := slices.DeleteFunc(slices.Clone(relation.Table.Columns), func(column schema.Column) bool { return target.Table.FindColumnByNumber(column.Number) < 0 })
	r.output = (&schema.Table{OID: member.target, Name: relation.Table.Name, Identity: relation.Table.Identity, Columns: columns}).Seal()
	for _, column := range r.output.Columns {
		r.inputIndexes = append(r.inputIndexes, input.FindColumn(column.Name))
	}
	r.unsupportedIndexes = r.listUnsupportedIndexes()
	r.isCopy = len(r.output.Columns) == len(input.Columns) && slices.IsSorted(r.inputIndexes) && r.unsupportedIndexes == nil
	return &Projection{
		Table: r.output, ReplicaIdentity: getReplicaIdentity(relation.Table, p.previous.Relations.Get(member.target).Definition, relation.Definition), route: r,
		IsTruncatePublished: member.target == input.OID && member.actions&schema.ActionTruncate != 0,
	}
}

// describeAsRoot returns the columns of input, a version of partition, with the numbers, the key and the order that they have in root.
// A column that partition lacks follows the others.
func describeAsRoot(input, partition, root *schema.Table) *schema.Table {
	columns := slices.Clone(input.Columns)
	for index := range columns {
		column := &columns[index]
		partitionIndex := partition.FindColumnByNumber(column.Number)
		column.Number, column.IsKey = column.Number+maxAttributeNumber, root.Identity == schema.IdentityFull
		if partitionIndex < 0 {
			continue
		}
		if rootIndex := root.FindColumn(partition.Columns[partitionIndex].Name); rootIndex >= 0 {
			inRoot := root.Columns[rootIndex]
			column.Number, column.Generated, column.IsKey = inRoot.Number, inRoot.Generated, inRoot.IsKey
		}
	}
	slices.SortFunc(columns, func(a, b schema.Column) int { return cmp.Compare(a.Number, b.Number) })
	return &schema.Table{OID: root.OID, Name: root.Name, Identity: root.Identity, Columns: columns}
}

// getReplicaIdentity derives pg_class.relreplident for a version of a table from its indexes before and after the transaction.
// Without a primary key, NOTHING has the effect of DEFAULT, and is reported as such.
func getReplicaIdentity(table *schema.Table, earlier, later *schema.Definition) byte {
	hasIndex := func(definition *schema.Definition, property schema.IndexProperties) bool {
		return definition != nil && slices.ContainsFunc(definition.Indexes, func(index schema.Index) bool {
			isKey := table.Identity == schema.IdentityNone || slices.Equal(slices.Sorted(slices.Values(index.Columns)), table.ListKeyNumbers())
			return index.Has(property) && !index.Has(schema.IndexDeferrable) && isKey
		})
	}
	hasPrimaryKey := hasIndex(earlier, schema.IndexPrimary) || hasIndex(later, schema.IndexPrimary)
	switch {
	case table.Identity == schema.IdentityFull:
		return 'f'
	case table.Identity == schema.IdentityKey && (hasIndex(later, schema.IndexIdentity) || !hasPrimaryKey):
		return 'i'
	case table.Identity == schema.IdentityNone && hasIndex(earlier, schema.IndexPrimary):
		return 'n'
	default:
		return 'd'
	}
}

// ProjectRow converts an Insert, Update or Delete message to one with the columns of Table, or to nil if the change is not
// published. The result is message itself, or uses the memory of buffer. An Update that enters the row filter becomes an
// Insert, which may still have unchanged TOAST values. A change that cannot be replicated returns a *failure.Error.
func (p *Projection) ProjectRow(buffer []byte, message entry.Message) (entry.Message, error) {
	r, kind := p.route, message.GetKind()
	rule := &r.insert
	switch kind {
	case entry.MessageUpdate:
		rule = &r.update
	case entry.MessageDelete:
		rule = &r.delete
	default:
	}
	if !rule.isPublished || rule.err != nil {
		return nil, rule.err
	}
	row, err := entry.ParseRow(message)
	if err != nil {
		return nil, err
	}
	if rule.predicate != nil {
		if kind, err = r.filterChange(rule, kind, &row); err != nil {
			return nil, r.wrapError(failure.New(failure.CodeRowFilter, "evaluate row filter: %v", err))
		}
	}
	switch {
	case kind == 0:
		return nil, nil
	case r.isCopy && kind == message.GetKind():
		return message, nil
	case r.unsupportedIndexes != nil:
		if err := r.checkUnsupportedValues(row); err != nil {
			return nil, err
		}
	}
	return r.appendMessage(buffer[:0], kind, row)
}

// filterChange returns the kind that a change has under the row filter, or 0, and adapts row to that kind.
func (r *route) filterChange(rule *rule, kind entry.MessageKind, row *entry.Row) (_ entry.MessageKind, err error) {
	tuple := row.New
	if len(row.Old) > 0 || kind == entry.MessageDelete {
		tuple = row.Old
	}
	wasMatch, err := rule.predicate.Evaluate(tuple)
	isMatch := wasMatch
	if err == nil && kind == entry.MessageUpdate && len(row.Old) > 0 {
		if tuple, err = r.appendMergedTuple(nil, *row); err == nil {
			isMatch, err = rule.predicate.Evaluate(tuple)
		}
	}
	switch {
	case wasMatch && isMatch:
		return kind, err
	case wasMatch:
		row.New = nil
		return entry.MessageDelete, err
	case isMatch:
		*row = entry.Row{New: tuple}
		return entry.MessageInsert, err
	default:
		return 0, err
	}
}
