package published

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// ErrNoTable reports that a subscriber lacks a table.
var ErrNoTable = errors.New("the table does not exist on the subscriber")

// FindSubscriberTable returns the OID of a table, and the FROM item that selects exactly its rows.
func FindSubscriberTable(ctx context.Context, conn *pgx.Conn, name schema.TableName) (oid pg.OID, source string, err error) {
	const query = `
		SELECT c.oid, CASE WHEN c.relkind = 'r' AND NOT ` + sqlconn.IsHypertableSQL + ` THEN 'ONLY ' ELSE '' END
		FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = $1 AND c.relname = $2`
	err = conn.QueryRow(ctx, query, name.Namespace, name.Name).Scan(&oid, &source)
	if errors.Is(err, pgx.ErrNoRows) {
		err = ErrNoTable
	}
	return oid, source + name.Quote(), err
}

// ResolveTableNames converts names that a user typed to tables of the slice, in UTF-8. It also accepts
// a table of the subscriber that stop, the subscription's failure or nil, names, since the publisher may have
// dropped or renamed it after that transaction. If stop names no table or cfg has no publisher DSN, it
// accepts all of them.
func ResolveTableNames(ctx context.Context, cfg *config.Config, subscription *config.Subscription, typed []string, stop *failure.Error) ([]schema.TableName, error) {
	candidates, err := listSubscriberTables(ctx, subscription)
	if err != nil {
		return nil, err
	}
	if stop != nil && stop.Code == failure.CodeCopyRequired && stop.Table != (schema.TableName{}) && !slices.Contains(candidates, stop.Table) {
		candidates = append(candidates, stop.Table) // it was dropped before its first copy
	}
	if cfg.Publisher.DSN == "" {
		return matchTables(candidates, typed)
	}
	p, err := OpenPublisher(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer p.Close(ctx)
	targets, err := p.ResolveTargets(subscription)
	if err != nil {
		return nil, err
	}
	published := p.decodeTargetNames(targets)
	candidates = slices.DeleteFunc(candidates, func(name schema.TableName) bool {
		return slices.Contains(published, name) || stop == nil || stop.Table != name && stop.Table != schema.TableName{}
	})
	return matchTables(append(published, candidates...), typed)
}

// SelectTargets returns the targets that have the names that a user typed.
func (p *Publisher) SelectTargets(targets []publication.Target, typed []string) ([]publication.Target, error) {
	names, err := matchTables(p.decodeTargetNames(targets), typed)
	return slices.DeleteFunc(targets, func(target publication.Target) bool { return !slices.Contains(names, p.DecodeName(target.Table.Name)) }), err
}

// DecodeName converts a table's name from the publisher's encoding to UTF-8.
func (p *Publisher) DecodeName(name schema.TableName) schema.TableName {
	return schema.TableName{Namespace: p.DecodeText(name.Namespace), Name: p.DecodeText(name.Name)}
}

func (p *Publisher) decodeTargetNames(targets []publication.Target) (names []schema.TableName) {
	for _, target := range targets {
		names = append(names, p.DecodeName(target.Table.Name))
	}
	return names
}

func listSubscriberTables(ctx context.Context, subscription *config.Subscription) ([]schema.TableName, error) {
	conn, err := sqlconn.ConnectSubscriber(ctx, subscription, "", nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	const query = "SELECT schemaname, tablename FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema', 'pgfanout')"
	rows, _ := conn.Query(ctx, query) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
}

// matchTables accepts SCHEMA.TABLE, "SCHEMA"."TABLE", or a TABLE that is unique.
func matchTables(candidates []schema.TableName, typed []string) (tables []schema.TableName, err error) {
	for index, name := range typed {
		for _, candidate := range candidates {
			if name == candidate.String() || name == candidate.Quote() || name == candidate.Name {
				tables = append(tables, candidate)
			}
		}
		if len(tables) == index {
			return nil, fmt.Errorf("table %q is not in the subscription: write SCHEMA.TABLE with the exact spelling and case", name)
		} else if len(tables) > index+1 {
			return nil, fmt.Errorf(`table %q is ambiguous: write "SCHEMA"."TABLE", such as %s`, name, tables[index].Quote())
		}
	}
	return tables, nil
}
