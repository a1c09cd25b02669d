package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// listLabels returns the labels of an enum type in sort order, or in order of creation if that is unknown.
func listLabels(version *schema.SliceTable, t *schema.Type) (labels []string) {
	if version.Definition != nil {
		if enum := findElement(version.Definition.Enums, func(enum schema.Enum) bool { return enum.Type == t.OID }); enum != nil {
			return enum.Labels
		}
	}
	for _, label := range t.Labels {
		labels = append(labels, label.Name)
	}
	return labels
}

// MissingLabel is a label that an enum type of the subscriber lacks. A transaction can use only a committed label.
type MissingLabel struct {
	existing     *Type
	source       *schema.Type
	version      *schema.SliceTable
	label        string
	successor    string
	successorOID pg.OID // 0 for the last label
}

// getPlaceholder returns the name under which a label is committed while an uncommitted rename frees its own.
func (m MissingLabel) getPlaceholder() string {
	label := cmp.Or(findElement(m.source.Labels, func(label schema.EnumLabel) bool { return label.Name == m.label }), &schema.EnumLabel{})
	return fmt.Sprintf("pgfanout_label_%d", label.OID)
}

// IsCommitted reports whether the type has the label's placeholder, which RenameTypes renames.
func (m MissingLabel) IsCommitted() bool {
	return slices.Contains(m.existing.Labels, m.getPlaceholder())
}

// BuildAddition returns the statement that adds the label, with the names that conn sees. It returns
// pgx.ErrNoRows if conn does not see the type.
func (m MissingLabel) BuildAddition(ctx context.Context, conn *pgx.Conn) (statement Statement, err error) {
	err = conn.QueryRow(ctx, `SELECT format('ALTER TYPE %s.%I ADD VALUE IF NOT EXISTS %L', typnamespace::regnamespace, typname,
			CASE WHEN EXISTS (SELECT FROM pg_enum WHERE enumtypid = $1 AND enumlabel = $2::text) THEN $3::text ELSE $2 END)
		|| coalesce((SELECT format(' BEFORE %L', enumlabel) FROM pg_enum WHERE oid = $4), '') FROM pg_type WHERE oid = $1`,
		m.existing.OID, m.label, m.getPlaceholder(), m.successorOID).Scan(&statement.SQL)
	return statement, err
}

// CreateEnumAhead creates the type of a label under a private name. RenameTypes later gives it the publisher's.
func (g *Generator) CreateEnumAhead(id store.ID, missing MissingLabel) {
	private := *missing.source
	private.Namespace, private.Name = "pgfanout", fmt.Sprintf("type_%d_%d", id, private.OID)
	g.Catalog.StoreID, g.Catalog.Namespaces[private.Namespace] = id, 0
	g.createType(missing.version, &private)
}

// ListMissingLabels returns the labels that no rename supplies. It precedes RenameTypes.
func (g *Generator) ListMissingLabels(changes ...*schema.TableChange) (missing []MissingLabel) {
	visitFinalTypes(changes, func(change *schema.TableChange, before, after *schema.Type) {
		labels := g.Catalog.listMissingLabels(change.After, before.ListRenamedLabels(after), after)
		isListed := slices.ContainsFunc(missing, func(other MissingLabel) bool { return other.source.OID == after.OID })
		if len(labels) > 0 && !isListed && g.mayAlterType(change, after) {
			missing = append(missing, labels...)
		}
	})
	return missing
}

// FindMisplacedLabel returns a label that changes add, and that its type has already in another position, as after the rollback
// of the transaction for which it was committed. It returns no type whose earlier labels have an order of their own.
func (c *Catalog) FindMisplacedLabel(changes ...*schema.TableChange) (misplacedType *Type, misplaced schema.EnumLabel) {
	hasEarlierVersion := indexEarlierTypes(changes)
	for _, change := range changes {
		if existing, label := c.findReusedLabel(change, hasEarlierVersion); existing != nil {
			return existing, label
		}
		visitKeptTypes(change, func(before, after *schema.Type) {
			existing := c.FindOwnedType(after)
			if existing == nil || existing.Kind != schema.KindEnum || change.After.Definition == nil || len(before.Labels) == 0 ||
				len(before.ListRenamedLabels(after)) > 0 {
				return
			}
			isOrdered := func(added string) bool {
				var indexes []int
				for _, label := range listLabels(change.After, after) {
					isEarlier := slices.ContainsFunc(before.Labels, func(earlier schema.EnumLabel) bool { return earlier.Name == label })
					if index := slices.Index(existing.Labels, label); index >= 0 && (isEarlier || label == added) {
						indexes = append(indexes, index)
					}
				}
				return slices.IsSorted(indexes)
			}
			for _, label := range after.Labels {
				if !slices.Contains(before.Labels, label) && !isOrdered(label.Name) && isOrdered(before.Labels[0].Name) {
					misplacedType, misplaced = existing, label
				}
			}
		})
	}
	return misplacedType, misplaced
}

// indexEarlierTypes returns the OIDs of the user-defined types that a Before of changes has.
func indexEarlierTypes(changes []*schema.TableChange) map[pg.OID]bool {
	isEarlier := map[pg.OID]bool{}
	visitTypes(changes, func(change *schema.TableChange, version *schema.SliceTable, t *schema.Type) {
		isEarlier[t.OID] = isEarlier[t.OID] || version == change.Before
	})
	return isEarlier
}

// HasUnknownOrder reports whether no record tells if an enum has had the publisher's order. Earlier releases wrote none.
func (t *Type) HasUnknownOrder() bool { return t.Record.Source.MemberNames == nil }

// findReusedLabel is FindMisplacedLabel for a replicated table that has missed schema changes. If its type has had the publisher's order,
// and now has a label in another position, the publisher has renamed that and given its name to another.
func (c *Catalog) findReusedLabel(change *schema.TableChange, hasEarlierVersion map[pg.OID]bool) (*Type, schema.EnumLabel) {
	if change.Before != nil || change.After.Definition == nil || !cmp.Or(c.Tables[change.After.Table.Name], &Table{}).IsReplicated {
		return nil, schema.EnumLabel{}
	}
	for _, t := range listUserTypes(change.After.Table) {
		existing, labels := c.FindOwnedType(t), listLabels(change.After, t)
		if existing == nil || existing.Kind != schema.KindEnum || hasEarlierVersion[t.OID] || schema.HasSameLabelOrder(existing.Labels, labels) {
			continue
		}
		recorded := existing.getSourceNames(t)
		// The order of a former publisher is discarded, so only a type that the applier has created is known to have had the publisher's.
		isUnrecordedCreation := existing.Record.Source.OID == 0 && existing.Ownership.State == store.ObjectCreated
		table := c.Tables[change.After.Table.Name]
		needsConfirmation := existing.HasUnknownOrder() && slices.ContainsFunc(table.listUsers(change.After.Table, t, existing), table.HasColumnRecord)
		isVisited, lacksLabel := map[string]bool{}, false
		for _, label := range t.Labels { // in order of creation
			isVisited[label.Name] = recorded == nil || slices.Contains(recorded, label.Name)
			lacksLabel = lacksLabel || !slices.Contains(existing.Labels, label.Name)
			if schema.HasSameLabelOrder(slices.DeleteFunc(slices.Clone(labels), func(name string) bool { return !isVisited[name] }), existing.Labels) {
				continue
			}
			if needsConfirmation || isUnrecordedCreation && lacksLabel || recorded != nil && schema.HasSameLabelOrder(existing.Labels, recorded) {
				return existing, label
			}
			break // the subscriber has an order of its own
		}
	}
	return nil, schema.EnumLabel{}
}

// listMissingLabels returns the labels that the counterpart of t lacks after renames.
func (c *Catalog) listMissingLabels(version *schema.SliceTable, renames [][2]string, t *schema.Type) (missing []MissingLabel) {
	existing := c.bindings[t.OID]
	if existing == nil || existing.Kind != schema.KindEnum {
		return nil
	}
	labels := listLabels(version, t)
	present := existing.predictLabels(labels, renames)
	for index, label := range labels {
		if slices.Contains(present, label) {
			continue
		}
		addition := MissingLabel{existing: existing, source: t, version: version, label: label}
		if successor := findElement(labels[index:], func(later string) bool { return slices.Contains(present, later) }); successor != nil {
			addition.successor, addition.successorOID = *successor, existing.LabelOIDs[slices.Index(present, *successor)]
		}
		missing = append(missing, addition)
	}
	return missing
}

// predictLabels returns t.Labels after followLabels has followed renames, and before it adds a label.
func (t *Type) predictLabels(publisherLabels []string, renames [][2]string) []string {
	labels := slices.Clone(t.Labels)
	pending, isPossible := planLabelRenames(t.Labels, renames)
	if !isPossible {
		pending = planLabelExchange(t.Labels, publisherLabels, renames)
	}
	for _, names := range pending {
		labels[slices.Index(labels, names[0])] = names[1]
	}
	return labels
}

// followLabels renames and adds the labels of a type, and reports whether the stored values have their new labels.
func (g *Generator) followLabels(change *schema.TableChange, renames [][2]string, t *schema.Type) bool {
	existing := g.Catalog.bindings[t.OID]
	if existing == nil || existing.Kind != schema.KindEnum {
		return false
	}
	pending, isPossible := planLabelRenames(existing.Labels, renames)
	if !isPossible {
		pending = planLabelExchange(existing.Labels, listLabels(change.After, t), renames)
	}
	if len(pending)+len(g.Catalog.listMissingLabels(change.After, renames, t)) > 0 && !g.mayAlterType(change, t) {
		return false
	}
	renameLabel := func(from, to string) {
		g.addStatement("ALTER TYPE %s RENAME VALUE %s TO %s", existing.Name.Quote(), pg.QuoteLiteral(from), pg.QuoteLiteral(to))
		existing.Labels[slices.Index(existing.Labels, from)] = to
	}
	if len(pending) > 0 {
		g.RelabeledTypes = append(g.RelabeledTypes, existing)
	}
	for _, names := range pending {
		renameLabel(names[0], names[1])
	}
	for _, missing := range g.Catalog.listMissingLabels(change.After, nil, t) {
		if missing.IsCommitted() {
			renameLabel(missing.getPlaceholder(), missing.label)
			continue
		}
		statement := g.addStatement("ALTER TYPE %s ADD VALUE IF NOT EXISTS %s", existing.Name.Quote(), pg.QuoteLiteral(missing.label))
		if missing.successorOID != 0 {
			statement.SQL += " BEFORE " + pg.QuoteLiteral(missing.successor)
		}
		existing.Labels, existing.LabelOIDs = append(existing.Labels, missing.label), append(existing.LabelOIDs, 0)
	}
	// Rows that arrived after the subscriber had reused a name have the wrong label.
	isReused := func(names [2]string) bool { return isLabelAssigned(renames, names[0]) }
	return isPossible && (len(pending) > 0 || !slices.ContainsFunc(renames, isReused))
}

func isLabelAssigned(renames [][2]string, label string) bool {
	return slices.ContainsFunc(renames, func(names [2]string) bool { return names[1] == label })
}

// planLabelRenames returns those of renames that labels still needs, in order, or none if one is impossible. Labels
// that exchange their names are not renamed, because nothing shows whether the subscriber has done so already.
func planLabelRenames(labels []string, renames [][2]string) (pending [][2]string, isPossible bool) {
	ordered := orderRenames(renames)
	if !slices.ContainsFunc(ordered, func(names [2]string) bool {
		return slices.Contains(labels, names[0]) && (!isLabelAssigned(renames, names[0]) || !slices.Contains(labels, names[1]))
	}) {
		return nil, len(ordered) == len(renames)
	}
	labels = slices.Clone(labels)
	for _, names := range ordered {
		if index := slices.Index(labels, names[0]); index >= 0 {
			if slices.Contains(labels, names[1]) {
				return nil, false
			}
			labels[index] = names[1]
			pending = append(pending, names)
		}
	}
	return pending, true
}

// planLabelExchange returns steps through temporary names for renames with a cycle, if those labels are in the order that the
// publisher had before. A copy must still follow, since the subscriber may have an order of its own.
func planLabelExchange(labels, publisherLabels []string, renames [][2]string) [][2]string {
	var releases, assignments [][2]string
	previousIndex := -1
	for _, label := range publisherLabels {
		names := findElement(renames, func(names [2]string) bool { return names[1] == label })
		if names == nil {
			continue
		}
		index := slices.Index(labels, names[0])
		isFree := !slices.Contains(labels, label) || slices.ContainsFunc(renames, func(other [2]string) bool { return other[0] == label })
		if index <= previousIndex || !isFree {
			return nil
		}
		previousIndex = index
		temporary := getTemporaryName(pg.OID(index))
		releases, assignments = append(releases, [2]string{names[0], temporary}), append(assignments, [2]string{temporary, label})
	}
	return append(releases, assignments...)
}

// orderRenames puts each pair of an old and a new name after the one that frees its new name. It returns nil for a cycle.
func orderRenames(renames [][2]string) (ordered [][2]string) {
	for remaining := slices.Clone(renames); len(remaining) > 0; {
		index := slices.IndexFunc(remaining, func(names [2]string) bool {
			return !slices.ContainsFunc(remaining, func(other [2]string) bool { return other[0] == names[1] })
		})
		if index < 0 {
			return nil
		}
		ordered = append(ordered, remaining[index])
		remaining = slices.Delete(remaining, index, index+1)
	}
	return ordered
}
