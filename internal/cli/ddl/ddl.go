// Package ddl writes the statements that create a slice's missing tables on a subscriber.
//
// A table receives its published columns, NOT NULL constraints, primary key and replica identity
// index, preceded by the schemas, extensions and types that it needs. Defaults, collations, other
// constraints and indexes, partitioning and privileges are left to the subscriber's owner.
package ddl

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// Plan creates the missing tables of a slice. Its text is in the publisher's encoding.
type Plan struct {
	Tables     []schema.TableName
	Statements []string
}

// planner accumulates a Plan.
type planner struct {
	Plan
	publisher  *published.Publisher
	subscriber *pgx.Conn
	tables     map[pg.OID]*schema.Table // of all targets
	// visited holds the namespaces, extensions, type OIDs and table names that exist or are planned.
	visited map[any]bool
}

type extensionName string

// BuildPlan returns the plan for the targets that the subscriber lacks. It changes nothing.
func BuildPlan(ctx context.Context, publisher *published.Publisher, subscriber *pgx.Conn, targets []publication.Target) (*Plan, error) {
	p := &planner{publisher: publisher, subscriber: subscriber, tables: map[pg.OID]*schema.Table{}, visited: map[any]bool{}}
	for _, target := range targets {
		p.tables[target.Table.OID] = target.Table
	}
	for _, target := range targets {
		_, _, err := published.FindSubscriberTable(ctx, subscriber, target.Table.Name)
		if errors.Is(err, published.ErrNoTable) {
			err = p.addTable(ctx, target.Table)
		}
		if err != nil {
			return nil, fmt.Errorf("table %s: %w", target.Table.Name, err)
		}
	}
	return &p.Plan, nil
}

// Execute runs the plan in one transaction.
func (p *Plan) Execute(ctx context.Context, subscriber *pgx.Conn) error {
	return pgx.BeginFunc(ctx, subscriber, func(transaction pgx.Tx) error {
		for _, statement := range p.Statements {
			if _, err := transaction.Exec(ctx, statement); err != nil {
				return fmt.Errorf("%s: %w", statement, err)
			}
		}
		return nil
	})
}

func (p *planner) addStatement(format string, arguments ...any) {
	p.Statements = append(p.Statements, fmt.Sprintf(format, arguments...))
}

// markVisited records object, and reports whether it was new.
func (p *planner) markVisited(object any) bool {
	isFirst := !p.visited[object]
	p.visited[object] = true
	return isFirst
}

func (p *planner) addNamespace(ctx context.Context, name string) error {
	if !p.markVisited(name) {
		return nil
	}
	var exists bool
	err := p.subscriber.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)", name).Scan(&exists)
	if !exists {
		p.addStatement("CREATE SCHEMA %s", pg.QuoteIdentifier(name))
	}
	return err
}

func (p *planner) addTable(ctx context.Context, table *schema.Table) error {
	if !p.markVisited(table.Name) {
		return nil
	}
	for _, column := range table.Columns {
		if err := p.addType(ctx, column.Type); err != nil {
			return err
		}
	}
	columns, err := published.ReadPublishedColumns(ctx, p.publisher.Conn, table.OID, table)
	if err != nil {
		return err
	}
	keys, err := p.publisher.ReadKeys(ctx, table)
	if err != nil {
		return err
	}
	if err := p.addNamespace(ctx, table.Name.Namespace); err != nil {
		return err
	}
	p.Tables = append(p.Tables, table.Name)
	p.addStatement("CREATE TABLE %s (%s)", table.Name.Quote(), formatColumns(columns))
	for _, key := range keys {
		format := "ALTER TABLE %s ADD UNIQUE (%s)"
		if key.IsDeferrable {
			format = "CREATE INDEX ON %s (%s)" // rows may hold duplicates in the middle of a transaction
		} else if key.IsPrimary {
			format = "ALTER TABLE %s ADD PRIMARY KEY (%s)"
		}
		p.addStatement(format, table.Name.Quote(), joinQuoted(key.Columns, func(name string) string { return pg.QuoteIdentifier(name) }))
	}
	return nil
}

func formatColumns(columns []published.Column) string {
	return joinQuoted(columns, func(column published.Column) string {
		definition := pg.QuoteIdentifier(column.Name) + " " + column.Type
		if column.IsNotNull {
			definition += " NOT NULL"
		}
		return definition
	})
}

func joinQuoted[T any](values []T, quote func(T) string) string {
	quoted := make([]string, len(values))
	for index, value := range values {
		quoted[index] = quote(value)
	}
	return strings.Join(quoted, ", ")
}
