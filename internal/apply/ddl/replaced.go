package ddl

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// namedDependentsSQL selects the constraints and indexes $2 of the tables $1, and those from which they are inherited.
const namedDependentsSQL = `
WITH RECURSIVE named AS (SELECT to_regclass(table_name) AS table_oid, name::name, is_unique FROM unnest($1::text[], $2::text[], $3::bool[]) n (table_name, name, is_unique)),
constraints (id) AS (SELECT oid FROM named JOIN pg_constraint ON conname = name AND conrelid = ANY (table_oid || ARRAY(SELECT pg_partition_ancestors(table_oid)))
	UNION SELECT conparentid FROM constraints JOIN pg_constraint ON oid = id)
SELECT ARRAY(TABLE constraints UNION SELECT coalesce(pg_partition_root(c.oid)::oid, c.oid)
	FROM named JOIN pg_index ON indrelid = table_oid JOIN pg_class c ON (c.oid, relname) = (indexrelid, name) WHERE is_unique OR NOT indisunique)`

// ReplacedDependent is a constraint or an index that has the name of one that the publisher has dropped or created again.
type ReplacedDependent struct {
	Dependent
	Subject Subject
	// IsRequired reports that the publisher's has the same columns and constants as before. The conversion alone
	// has that effect, so a definition that does not fit the new type may be the subscriber's own.
	IsRequired bool
}

// ReadReplacedDependents returns the constraints and indexes on the columns of subject whose counterparts
// the publisher has dropped or created again in changes, or has dropped earlier.
func ReadReplacedDependents(ctx context.Context, records *store.Store, subject Subject, changes []*schema.TableChange) (replaced []ReplacedDependent, err error) {
	dependents, err := ReadDependents(ctx, records.Conn, subject, AnyState)
	if err != nil {
		return nil, err
	}
	var oids []pg.OID
	for _, dependent := range dependents {
		oids = append(oids, dependent.OID)
	}
	digests, err := readExpressionDigests(ctx, records.Conn, oids)
	if err != nil {
		return nil, err
	}
	rebuiltOIDs, err := readCounterparts(ctx, records.Conn, changes, digests, true)
	if err != nil {
		return nil, err
	}
	droppedOIDs, err := readCounterparts(ctx, records.Conn, changes, digests, false)
	if err != nil {
		return nil, err
	}
	retiredOIDs, err := records.SelectRetiredIndexes(ctx, oids)
	for _, dependent := range dependents {
		// The rebuilt index of a partition gets the first free name, which can be that of a dropped one.
		isRebuilt, isDropped := slices.Contains(rebuiltOIDs, dependent.OID), slices.Contains(droppedOIDs, dependent.OID)
		if isRebuilt || isDropped || slices.Contains(retiredOIDs, dependent.OID) {
			replaced = append(replaced, ReplacedDependent{dependent, subject, isRebuilt && !isDropped})
		}
	}
	return replaced, err
}

// readExpressionDigests returns schema.Constraint.ExpressionDigest for the CHECK constraints, exclusion constraints and indexes among oids.
func readExpressionDigests(ctx context.Context, conn *pgx.Conn, oids []pg.OID) ([]uint32, error) {
	rows, _ := conn.Query(ctx, `SELECT `+checkTreesSQL+` FROM pg_constraint WHERE oid = ANY ($1) AND contype = 'c'
		UNION ALL SELECT `+indexTreesSQL+` FROM pg_index
		WHERE indexrelid = ANY ($1 || ARRAY(SELECT conindid FROM pg_constraint WHERE oid = ANY ($1) AND contype = 'x'))`, oids) // CollectRows returns the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (uint32, error) {
		trees, err := pgx.RowToStructByPos[expressionTrees](row)
		if err != nil {
			return 0, err
		}
		return trees.computeDigest(), nil
	})
}

// readCounterparts returns the subscriber's constraints and indexes for those that have lost their OIDs in changes, and
// for which hasRebuiltVersion returns areRebuilt.
func readCounterparts(ctx context.Context, conn *pgx.Conn, changes []*schema.TableChange, digests []uint32, areRebuilt bool) (oids []pg.OID, err error) {
	var tables, names []string
	var areUnique []bool
	for _, change := range changes {
		for _, member := range change.ListWithMembers() {
			remaining := indexDependentNames(member.After)
			for oid, name := range indexDependentNames(member.Before) {
				if remaining != nil && remaining[oid] == "" && hasRebuiltVersion(&member, oid, digests) == areRebuilt {
					tables, names = append(tables, member.After.Table.Name.Quote()), append(names, name)
					areUnique = append(areUnique, isUniqueIndex(member.Before.Definition, oid))
				}
			}
		}
	}
	err = conn.QueryRow(ctx, namedDependentsSQL, tables, names, areUnique).Scan(&oids)
	return oids, err
}

// hasRebuiltVersion reports whether After has a constraint or an index with the name, the columns and the constants of one of Before.
// It returns false if the publisher has changed an expression of which subscriberDigests shows that the subscriber has a copy.
func hasRebuiltVersion(change *schema.TableChange, oid pg.OID, subscriberDigests []uint32) bool {
	earlier, later := change.Before.Definition, change.After.Definition
	if before := findElement(earlier.Constraints, func(before schema.Constraint) bool { return before.OID == oid }); before != nil {
		return slices.ContainsFunc(later.Constraints, func(after schema.Constraint) bool {
			return after.Name == before.Name && after.Kind == before.Kind && slices.Equal(after.Columns, before.Columns) && after.ConstantsDigest == before.ConstantsDigest &&
				(after.ExpressionDigest == before.ExpressionDigest || !slices.Contains(subscriberDigests, before.ExpressionDigest))
		})
	}
	before := findElement(earlier.Indexes, func(before schema.Index) bool { return before.OID == oid })
	return slices.ContainsFunc(later.Indexes, func(after schema.Index) bool {
		return after.Name == before.Name && slices.Equal(after.Columns, before.Columns)
	})
}

func isUniqueIndex(definition *schema.Definition, oid pg.OID) bool {
	return slices.ContainsFunc(definition.Indexes, func(index schema.Index) bool { return index.OID == oid && index.Has(schema.IndexUnique) }) ||
		slices.ContainsFunc(definition.Constraints, func(other schema.Constraint) bool {
			return other.OID == oid && other.Kind == schema.ConstraintUniqueIndex
		})
}

// indexDependentNames returns the names of the constraints and indexes of a version by their OIDs, or nil if they are unknown.
func indexDependentNames(version *schema.SliceTable) map[pg.OID]string {
	if version == nil || version.Definition == nil {
		return nil
	}
	names := map[pg.OID]string{}
	for _, constraint := range version.Definition.Constraints {
		names[constraint.OID] = constraint.Name
	}
	for _, index := range version.Definition.Indexes {
		names[index.OID] = index.Name
	}
	return names
}
