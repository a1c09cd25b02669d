// Package schemadiff lists what a subscriber's schema lacks to take the publisher's writes, with the SQL that adds it.
//
// It compares the tables of a slice with their published columns, the partitioned tables above them, and the
// sequences that they use. Constraints and indexes correspond by definition and sequences by column, so names may
// differ. What only the subscriber has is no difference.
//
// Compare first reads both servers. The later steps have no I/O. They update the subscriber's catalog in memory for each
// statement, so the statements work in the order in which they are listed.
package schemadiff

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/charset"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/provision"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// Difference is something that the subscriber lacks. Its text is in UTF-8.
type Difference struct {
	Description string `json:"description"`
	SQL         string `json:"sql"` // one or more statements for the subscriber
	// AffectsWrites is true if a write that is valid on the publisher may fail or store other values, or an invalid one succeed.
	AffectsWrites bool `json:"affects_writes"`
	// IsAfterPromotion is true if the applier could not write the table after SQL.
	IsAfterPromotion bool `json:"after_promotion"`

	validatesRows bool // SQL only adds a constraint, which the publisher may have validated after its creation
}

// The statements before and after the differences of a script. The publisher prints definitions for these settings.
const (
	ScriptStart = "SET client_encoding = 'UTF8';\nSET standard_conforming_strings = on;\nSET search_path = pg_catalog;\nSET array_nulls = on;\n" +
		"SET transform_null_equals = off;\nSET IntervalStyle = postgres;\nSET lc_monetary = 'C';\nSET xmloption = content;\n"
	ScriptEnd = "RESET search_path;\n"
)

// Format returns the difference as part of an SQL script.
func (d *Difference) Format() string {
	formatComment := func(text string) string {
		return "-- " + strings.NewReplacer("\n", "\n-- ", "\r", "\r-- ").Replace(text) + "\n"
	}
	if d.IsAfterPromotion {
		return formatComment(d.Description + "; run this only after `pgfanout promote --ignore-schema`:\n" + d.SQL)
	}
	return formatComment(d.Description) + d.SQL + "\n"
}

// Result is the outcome of Compare.
type Result struct {
	Differences []Difference
	// SequenceValues holds the publisher's last value of each sequence that the applier may not follow: one without a compared owning
	// column, cyclic, or not called since a restart. It is nil if the publisher's role may not read it. Unused sequences are absent.
	SequenceValues map[pg.OID]*int64 // by the subscriber's OID
}

// DeferViolatedConstraints makes the script omit, with a warning, a constraint that the subscriber's rows violate. That is for a
// subscriber whose backlog may correct them before a VALIDATE CONSTRAINT, which the change log does not show.
func (r *Result) DeferViolatedConstraints() {
	const blockFormat = "BEGIN %s EXCEPTION WHEN integrity_constraint_violation THEN RAISE WARNING '%%; run verify --schema again after the pending transactions', SQLERRM; END"
	for index := range r.Differences {
		if difference := &r.Differences[index]; difference.validatesRows {
			difference.SQL = "DO " + pg.QuoteLiteral(fmt.Sprintf(blockFormat, difference.SQL)) + ";"
		}
	}
}

// comparison is the state of Compare.
type comparison struct {
	publisher, subscriber *catalog
	tables                []*table // of the publisher, children before their parents
	parentOIDs            []pg.OID // of the partitioned tables that are published by their partitions
	// isComplete has the compared tables. It is true for one of which the subscriber has every row.
	isComplete map[string]bool
	// sequenceNames has the subscriber's name for each compared sequence of the publisher.
	sequenceNames      map[string]string
	lastValues         map[string]*int64 // like Result.SequenceValues, by the publisher's name
	differences        []Difference
	isAltered          map[string]bool // has the statements that convert columns, which several partitions may need
	isFunctionCreated  map[string]bool // by requirement name
	domainRequirements []*requirement  // of the compared domains
	defaultNamespaces  defaultNamespaces
	needsTypes         bool // a statement names a type that the subscriber may lack
}

// Compare compares a subscriber, whose connection uses the publisher's encoding, with the subscription's slice.
// It changes nothing.
func Compare(ctx context.Context, publisher *published.Publisher, subscriber *pgx.Conn, subscription *config.Subscription) (*Result, error) {
	targets, err := publisher.ResolveTargets(subscription)
	if err != nil {
		return nil, err
	}
	c := &comparison{sequenceNames: map[string]string{}, isAltered: map[string]bool{}, isFunctionCreated: map[string]bool{}}
	parents, err := publisher.DescribeParents(subscription, targets)
	if err != nil {
		return nil, err
	}
	for _, parent := range parents {
		c.parentOIDs = append(c.parentOIDs, parent.GetTableOID())
	}
	// The subscriber's own objects may have names that the publisher's encoding cannot represent.
	publisherEncoding, subscriberEncoding := publisher.State.Database.Encoding, subscriber.PgConn().ParameterStatus("server_encoding")
	catalogEncoding := publisherEncoding
	if publisherEncoding != subscriberEncoding && charset.IsConvertedThroughUTF8(publisherEncoding) &&
		(subscriberEncoding == "UTF8" || charset.IsConvertedThroughUTF8(subscriberEncoding)) {
		catalogEncoding = "UTF8"
	}
	setEncoding := func(encoding string) error {
		return cmp.Or(sqlconn.SetEncoding(ctx, publisher.Conn, encoding), sqlconn.SetEncoding(ctx, subscriber, encoding))
	}
	err = cmp.Or(setEncoding(catalogEncoding), c.readCatalogs(ctx, publisher.Conn, subscriber, targets), setEncoding(publisherEncoding))
	if catalogEncoding != publisherEncoding && sqlconn.HasErrorCode(err, sqlconn.CodeUntranslatableCharacter) { // the publisher has a byte that Unicode lacks
		catalogEncoding = publisherEncoding
		err = c.readCatalogs(ctx, publisher.Conn, subscriber, targets)
	}
	if err != nil {
		return nil, err
	}
	c.compareTables()
	if catalogEncoding == publisherEncoding {
		for position := range c.differences {
			difference := &c.differences[position]
			difference.Description = publisher.DecodeText(difference.Description)
			difference.SQL = publisher.DecodeText(difference.SQL)
		}
	}
	if c.needsTypes {
		plan, err := provision.BuildPlan(ctx, publisher, subscriber, subscription.Publications, c.addGeneratedColumns(publisher.State, targets))
		if err != nil {
			return nil, err
		}
		c.createTypes(plan, publisher.DecodeText)
	}
	return &Result{Differences: c.differences, SequenceValues: c.listSequenceValues()}, nil
}

func (c *comparison) readCatalogs(ctx context.Context, publisher, subscriber *pgx.Conn, targets []publication.Target) (err error) {
	const publisherFormat, subscriberFormat = "read the publisher's schema: %w", "read the subscriber's schema: %w"
	if c.publisher, err = readCatalog(ctx, publisher); err != nil {
		return fmt.Errorf(publisherFormat, err)
	}
	if c.subscriber, err = readCatalog(ctx, subscriber); err != nil {
		return fmt.Errorf(subscriberFormat, err)
	}
	byOID := map[pg.OID]*publication.Target{}
	for position := range targets {
		byOID[targets[position].Table.OID] = &targets[position]
	}
	c.selectTables(byOID)
	names := slices.Collect(maps.Keys(c.isComplete))
	if err := cmp.Or(c.subscriber.readParts(ctx, subscriber, names), c.readOtherPartitions(ctx, subscriber)); err != nil {
		return fmt.Errorf(subscriberFormat, err)
	}
	if err := cmp.Or(c.publisher.readParts(ctx, publisher, names), c.readLastValues(ctx, publisher)); err != nil {
		return fmt.Errorf(publisherFormat, err)
	}
	c.removeUnpublishedColumns(byOID)
	if err := c.readNamedFunctions(ctx, publisher); err != nil {
		return fmt.Errorf(publisherFormat, err)
	}
	return nil
}

// addGeneratedColumns returns targets with the compared generated columns, whose types the applier does not create.
func (c *comparison) addGeneratedColumns(state *schema.State, targets []publication.Target) []publication.Target {
	byOID := map[pg.OID]*table{}
	for _, compared := range c.tables {
		byOID[compared.OID] = compared
	}
	targets = slices.Clone(targets)
	for index, target := range targets {
		if compared := byOID[target.Table.OID]; compared != nil && len(compared.columns) > len(target.Table.Columns) {
			extended := *state.Relations.Get(target.Table.OID).Table
			extended.Columns = slices.DeleteFunc(slices.Clone(extended.Columns), func(candidate schema.Column) bool {
				return target.Table.FindColumnByNumber(candidate.Number) < 0 && !compared.hasColumns([]int16{candidate.Number})
			})
			targets[index].Table = extended.Seal()
		}
	}
	return targets
}

// selectTables sets tables to the targets, and to those of their partitioned ancestors that the subscriber has or
// whose partitions are all in the slice.
func (c *comparison) selectTables(targets map[pg.OID]*publication.Target) {
	all := slices.SortedFunc(maps.Values(c.publisher.tables), func(left, right *table) int {
		return cmp.Or(cmp.Compare(c.publisher.computeDepth(right), c.publisher.computeDepth(left)), cmp.Compare(left.Name, right.Name))
	})
	c.tables, c.isComplete = nil, map[string]bool{}
	partitions := map[string][]*table{}
	for _, candidate := range all {
		if candidate.Bound != "" {
			partitions[candidate.Parents[0]] = append(partitions[candidate.Parents[0]], candidate)
		}
		own := partitions[candidate.Name]
		compared := slices.DeleteFunc(slices.Clone(own), func(partition *table) bool { return !c.isCompared(partition.Name) })
		if target := targets[candidate.OID]; target != nil {
			c.isComplete[candidate.Name] = target.IsFullyPublished && target.CopyFilters == nil
		} else if len(own) == 0 && candidate.IsPartitioned && candidate.Bound == "" && slices.Contains(c.parentOIDs, candidate.OID) {
			c.isComplete[candidate.Name], candidate.isEmptyParent = true, true
		} else if len(compared) > 0 && (len(compared) == len(own) || c.subscriber.tables[candidate.Name] != nil) {
			c.isComplete[candidate.Name] = !slices.ContainsFunc(own, func(partition *table) bool { return !c.isComplete[partition.Name] })
		} else {
			continue
		}
		candidate.partitions = compared
		c.tables = append(c.tables, candidate)
	}
}

func (c *comparison) isCompared(tableName string) bool {
	_, isCompared := c.isComplete[tableName]
	return isCompared
}

func (c *catalog) computeDepth(t *table) (depth int) {
	for _, name := range t.Parents {
		if parent := c.tables[name]; parent != nil {
			depth = max(depth, 1+c.computeDepth(parent))
		}
	}
	return depth
}

// removeUnpublishedColumns keeps the generated columns of a table whose other columns are all published.
func (c *comparison) removeUnpublishedColumns(targets map[pg.OID]*publication.Target) {
	for _, expected := range c.tables {
		isUnpublished := func(candidate *column) bool {
			if target := targets[expected.OID]; target != nil {
				return target.Table.FindColumnByNumber(candidate.Number) < 0
			}
			return slices.ContainsFunc(expected.partitions, func(partition *table) bool { return partition.findColumn(candidate.Name) == nil })
		}
		if slices.ContainsFunc(expected.columns, func(candidate *column) bool { return candidate.Generation == "" && isUnpublished(candidate) }) {
			expected.columns = slices.DeleteFunc(expected.columns, isUnpublished)
		}
	}
}

// compareTables completes each table before its parent, whose statements then adopt the table's constraints and indexes.
func (c *comparison) compareTables() {
	c.compareStandaloneSequences()
	for _, expected := range c.tables {
		actual := c.subscriber.tables[expected.Name]
		if actual == nil {
			actual = c.createTable(expected)
		}
		c.compareOwner(expected, actual)
		for _, partition := range expected.partitions {
			c.comparePartition(partition, c.subscriber.tables[partition.Name])
		}
		for _, expectedColumn := range expected.columns {
			c.compareColumn(expected, actual, expectedColumn)
		}
		c.compareIndexes(expected, actual)
		c.compareConstraints(expected, actual, false)
	}
	for _, expected := range c.tables {
		c.compareInheritance(expected, c.subscriber.tables[expected.Name])
		c.compareConstraints(expected, c.subscriber.tables[expected.Name], true)
		c.compareRowSecurity(expected, c.subscriber.tables[expected.Name])
	}
	for _, function := range c.listNamedFunctions() { // also if the subscriber has their callers
		c.addRequirement(function)
	}
	c.requireNamedSequences()
	c.compareGrants()
}

func (c *comparison) addDifference(affectsWrites bool, description string, statements ...string) {
	c.differences = append(c.differences, Difference{Description: description, SQL: strings.Join(statements, ";\n") + ";", AffectsWrites: affectsWrites})
}

// addValidation adds a difference whose statement fails if a row violates its constraint.
func (c *comparison) addValidation(description, statement string) {
	c.addDifference(true, description, statement)
	c.differences[len(c.differences)-1].validatesRows = true
}

// deferLastDifference sets IsAfterPromotion of the difference that was added last.
func (c *comparison) deferLastDifference(isAfterPromotion bool) {
	c.differences[len(c.differences)-1].IsAfterPromotion = isAfterPromotion
}
