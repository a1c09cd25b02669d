// Package provision creates the tables of a slice that a subscriber lacks, on an operator's command.
package provision

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// Plan creates the missing tables of a slice. Its text is in the publisher's encoding.
type Plan struct {
	Tables     []schema.TableName
	Statements []ddl.Statement
	// OtherTypes creates the published types that no missing table uses. Execute omits it.
	OtherTypes []ddl.Statement
}

// BuildPlan returns the plan for the targets that the subscriber lacks, and for their parents. It changes nothing.
func BuildPlan(ctx context.Context, publisher *published.Publisher, subscriber *pgx.Conn, publications []string, targets []publication.Target) (*Plan, error) {
	publications, err := publication.EncodeNames(publisher.State, publications)
	if err != nil {
		return nil, err
	}
	changes := make([]*schema.TableChange, len(targets))
	unplanned := map[schema.TableName]*schema.TableChange{}
	for index, target := range targets {
		changes[index] = &schema.TableChange{After: target.Describe(), Rows: schema.RowsCopied, Inheritance: target.DescribeCopy().Inheritance}
		unplanned[target.Table.Name] = changes[index]
	}
	// The applier of a subscription that keeps partitions attaches one whose detach is pending.
	parents := publication.DescribeParents(publication.ViewState(publisher.State, publications, false), publications, targets)
	p := &planner{
		unplanned: unplanned, columnCounts: map[schema.TableName]int{},
		parents: map[schema.TableName]*schema.TableChange{}, partitions: map[schema.TableName]schema.Partition{},
	}
	for index, parent := range parents {
		changes = append(changes, &parents[index])
		p.parents[parent.After.Table.Name] = &parents[index]
		for _, partition := range parent.Partitions {
			p.partitions[partition.Name] = partition
		}
	}
	if err := removeUnvalidatedNotNull(ctx, publisher.Conn, changes); err != nil {
		return nil, err
	}
	catalog, err := ddl.ReadCatalog(ctx, subscriber, changes...)
	if err != nil {
		return nil, err
	}
	extensions, err := readExtensions(ctx, publisher.Conn)
	if err != nil {
		return nil, err
	}
	p.generator = ddl.Generator{Catalog: catalog, Extensions: extensions}
	for _, target := range targets {
		if err := p.addTable(target.Table.Name); err != nil {
			return nil, fmt.Errorf("table %s: %w", target.Table.Name, err)
		}
	}
	for index := range parents {
		if parent := &parents[index]; len(p.tables) > 0 && p.isMissingRoot(parent) {
			isPartitioned, err := ddl.CanReproduceKey(ctx, subscriber, parent.Parent)
			if err != nil {
				return nil, err
			}
			p.addParent(parent, isPartitioned)
		}
	}
	p.addInheritance(changes)
	plan := &Plan{Tables: p.tables, Statements: p.generator.Statements}
	p.generator.Statements = nil
	for _, change := range changes {
		p.generator.CreateColumnTypes(change.After)
	}
	plan.OtherTypes = p.generator.Statements
	return plan, nil
}

type planner struct {
	generator    ddl.Generator
	unplanned    map[schema.TableName]*schema.TableChange
	tables       []schema.TableName
	columnCounts map[schema.TableName]int // of tables
	parents      map[schema.TableName]*schema.TableChange
	partitions   map[schema.TableName]schema.Partition // those that parents list
}

// addTable plans a table after those whose row types it contains.
func (p *planner) addTable(name schema.TableName) error {
	catalog := p.generator.Catalog
	change := p.unplanned[name]
	if change == nil || catalog.Tables[name] != nil {
		return nil
	}
	delete(p.unplanned, name)
	for _, contained := range change.After.Table.ListTypes() {
		_, hasExtension := p.generator.Extensions[contained.OID]
		if contained.Kind == schema.KindBase && contained.OID >= pg.FirstNormalOID && !hasExtension && catalog.Types[contained.GetName()] == nil {
			return fmt.Errorf("type %s belongs to no extension and cannot be created by SQL: create it on the subscriber first", contained.GetName().Quote())
		}
		if err := p.addTable(contained.GetName()); err != nil {
			return err
		}
	}
	// The applier attaches it to an existing parent, once it has checked that it may.
	if partition := p.partitions[name]; catalog.Tables[partition.Parent].HasKeyOf(partition) {
		p.generator.CreateChild(catalog.Tables[partition.Parent], name)
	} else {
		p.generator.CreateTable(change)
	}
	catalog.Tables[name] = &ddl.Table{Name: name}
	p.generator.AddConstraints(change, nil)
	p.tables = append(p.tables, name)
	p.columnCounts[name] = len(change.After.Table.Columns)
	return nil
}

// readExtensions returns the extension of each type that has one.
func readExtensions(ctx context.Context, publisher *pgx.Conn) (map[pg.OID]ddl.Extension, error) {
	rows, _ := publisher.Query(ctx, `SELECT d.objid, e.extname, n.nspname
		FROM pg_depend d JOIN pg_extension e ON e.oid = d.refobjid JOIN pg_namespace n ON n.oid = e.extnamespace
		WHERE d.classid = 'pg_type'::regclass AND d.deptype = 'e'`)
	extensions := map[pg.OID]ddl.Extension{}
	var typeOID pg.OID
	var extension ddl.Extension
	_, err := pgx.ForEachRow(rows, []any{&typeOID, &extension.Name, &extension.Namespace}, func() error {
		extensions[typeOID] = extension
		return nil
	})
	return extensions, err
}

// removeUnvalidatedNotNull removes the NOT VALID constraints, which existing rows may violate.
func removeUnvalidatedNotNull(ctx context.Context, publisher *pgx.Conn, changes []*schema.TableChange) error {
	rows, _ := publisher.Query(ctx, "SELECT conrelid, conkey[1] FROM pg_constraint WHERE contype = 'n' AND conrelid <> 0 AND NOT convalidated")
	var table pg.OID
	var unvalidated int16
	_, err := pgx.ForEachRow(rows, []any{&table, &unvalidated}, func() error {
		for _, change := range changes {
			if definition := change.After.Definition; definition != nil && change.GetTableOID() == table {
				definition.NotNullColumns = slices.DeleteFunc(definition.NotNullColumns, func(number int16) bool { return number == unvalidated })
			}
		}
		return nil
	})
	return err
}

// Execute runs the plan in one transaction.
func (p *Plan) Execute(ctx context.Context, subscriber *pgx.Conn) error {
	return pgx.BeginFunc(ctx, subscriber, func(pgx.Tx) error {
		if _, err := subscriber.Exec(ctx, sqlconn.LimitLockWaitsSQL); err != nil {
			return err
		}
		for _, statement := range p.Statements {
			if _, err := ddl.Execute(ctx, subscriber, statement); err != nil {
				return fmt.Errorf("%s: %w", statement.SQL, err)
			}
		}
		return nil
	})
}

// FormatScript returns the statements, one on each line.
func (p *Plan) FormatScript() string {
	lines := make([]string, len(p.Statements))
	for index, statement := range p.Statements {
		lines[index] = statement.SQL + ";"
	}
	return strings.Join(lines, "\n")
}
