package ddl

import (
	"context"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/schema"
)

// typeDefinition holds the properties of a publisher's type that schema.Type lacks.
type typeDefinition struct {
	extension, extensionNamespace string // empty unless an extension owns the type
	baseType                      string // of a domain, or a range's subtype
	multirangeName                []string
	labels                        []string // of an enum, in sort order
	relation                      pg.OID   // of a composite type
}

func (p *planner) readTypeDefinition(ctx context.Context, oid pg.OID) (d typeDefinition, err error) {
	const query = `
		SELECT coalesce(e.extname, ''), coalesce(en.nspname, ''),
			coalesce(format_type(r.rngsubtype, NULL), format_type(t.typbasetype, t.typtypmod)),
			(SELECT ARRAY[n.nspname, m.typname]::text[] FROM pg_type m JOIN pg_namespace n ON n.oid = m.typnamespace WHERE m.oid = r.rngmultitypid),
			ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder), t.typrelid
		FROM pg_type t
		LEFT JOIN pg_range r ON r.rngtypid = t.oid
		LEFT JOIN pg_depend d ON d.classid = 'pg_type'::regclass AND d.objid = t.oid AND d.deptype = 'e'
		LEFT JOIN pg_extension e ON e.oid = d.refobjid
		LEFT JOIN pg_namespace en ON en.oid = e.extnamespace
		WHERE t.oid = $1`
	err = p.publisher.Conn.QueryRow(ctx, query, uint32(oid)).
		Scan(&d.extension, &d.extensionNamespace, &d.baseType, &d.multirangeName, &d.labels, &d.relation)
	return d, err
}

// addType plans a type that the subscriber lacks, after the types that it contains.
func (p *planner) addType(ctx context.Context, t *schema.Type) error {
	if t == nil || t.OID < pg.FirstNormalOID || !p.markVisited(t.OID) {
		return nil
	}
	if t.Kind == schema.KindArray || t.Kind == schema.KindMultirange {
		return p.addType(ctx, t.Element) // creating the element type also creates this one
	}
	const query = "SELECT EXISTS (SELECT FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace WHERE n.nspname = $1 AND t.typname = $2)"
	var exists bool
	if err := p.subscriber.QueryRow(ctx, query, t.Namespace, t.Name).Scan(&exists); err != nil || exists {
		return err
	}
	definition, err := p.readTypeDefinition(ctx, t.OID)
	if err != nil {
		return err
	}
	if definition.extension != "" {
		return p.addExtension(ctx, definition.extension, definition.extensionNamespace)
	}
	for _, field := range append([]schema.Field{{Type: t.Element}}, t.Fields...) {
		if err := p.addType(ctx, field.Type); err != nil {
			return err
		}
	}
	if err := p.addNamespace(ctx, t.Namespace); err != nil {
		return err
	}
	return p.addTypeStatement(ctx, t, definition)
}

func (p *planner) addExtension(ctx context.Context, name, namespace string) error {
	if !p.markVisited(extensionName(name)) {
		return nil
	}
	err := p.addNamespace(ctx, namespace)
	p.addStatement("CREATE EXTENSION %s SCHEMA %s CASCADE", pg.QuoteIdentifier(name), pg.QuoteIdentifier(namespace))
	return err
}

func (p *planner) addTypeStatement(ctx context.Context, t *schema.Type, definition typeDefinition) error {
	name := pg.QuoteIdentifier(t.Namespace, t.Name)
	switch t.Kind {
	case schema.KindEnum:
		p.addStatement("CREATE TYPE %s AS ENUM (%s)", name, joinQuoted(definition.labels, pg.QuoteLiteral))
	case schema.KindDomain:
		p.addStatement("CREATE DOMAIN %s AS %s", name, definition.baseType)
	case schema.KindRange:
		if err := p.addNamespace(ctx, definition.multirangeName[0]); err != nil {
			return err
		}
		p.addStatement("CREATE TYPE %s AS RANGE (subtype = %s, multirange_type_name = %s)",
			name, definition.baseType, pg.QuoteIdentifier(definition.multirangeName...))
	case schema.KindComposite:
		return p.addComposite(ctx, name, definition.relation)
	default:
		return fmt.Errorf("type %s belongs to no extension and cannot be created by SQL: create it on the subscriber first", name)
	}
	return nil
}

func (p *planner) addComposite(ctx context.Context, name string, relation pg.OID) error {
	if p.tables[relation] != nil {
		return p.addTable(ctx, p.tables[relation]) // the type is the row type of another target
	}
	fields, err := published.ReadColumns(ctx, p.publisher.Conn, relation)
	for index := range fields {
		fields[index].IsNotNull = false // the row type of a table has constraints, which CREATE TYPE rejects
	}
	p.addStatement("CREATE TYPE %s AS (%s)", name, formatColumns(fields))
	return err
}
