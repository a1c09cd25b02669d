// Package writefence keeps the publisher from writing the slice of a promoted subscription.
//
// No observation proves that a writer has stopped, because a periodic job has no session between its runs. A write fence
// rejects such writes instead. It consists of one function, pgfanout.write_fence_NAME, and of ENABLE ALWAYS triggers
// that call it for each published action. A row filter becomes a trigger's WHEN condition, so other slices stay writable.
//
// CREATE TRIGGER awaits every earlier writer of its table. Once the last trigger is committed, the change log therefore
// receives no further row of the slice. Each table has its own transaction, which delays writers by at most lockTimeout.
//
// The function's body holds a digest of the triggers' definitions, by which a later process recognizes a fence that
// an administrator or an interrupted process has created. Dropping the function drops the triggers.
package writefence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// functionPrefix and a subscription's name form the name of its fence's function.
const functionPrefix = "write_fence_"

// Name is the name of the subscription to which a fence belongs.
type Name string

func (n Name) quoteFunction() string { return pg.QuoteIdentifier("pgfanout", functionPrefix+string(n)) }

// GetDropSQL returns the statement that removes the fence. The owner of the schema pgfanout may run it.
func (n Name) GetDropSQL() string { return "DROP FUNCTION IF EXISTS " + n.quoteFunction() + " CASCADE" }

// List returns the fences in conn's database, complete or not.
func List(ctx context.Context, conn *pgx.Conn) ([]Name, error) {
	rows, _ := conn.Query(ctx, `SELECT substr(proname, length($1) + 1) FROM pg_proc
		WHERE pronamespace = to_regnamespace('pgfanout') AND starts_with(proname, $1) ORDER BY 1`, functionPrefix) // CollectRows returns the error
	return pgx.CollectRows(rows, pgx.RowTo[Name])
}

// Remove drops the fence, if it exists. It awaits the users of its tables for up to timeout. If the role owns the
// function, writes are accepted at once, even if that wait fails.
func (n Name) Remove(ctx context.Context, conn *pgx.Conn, timeout time.Duration) error {
	var isOwner bool
	var tables []pg.OID
	err := conn.QueryRow(ctx, `SELECT pg_has_role(proowner, 'USAGE'), ARRAY(SELECT DISTINCT tgrelid FROM pg_trigger WHERE tgfoid = p.oid)
		FROM pg_proc p WHERE oid = to_regproc($1)`, n.quoteFunction()).Scan(&isOwner, &tables)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	effect := "still rejects writes"
	if err == nil && isOwner {
		if err = newStep("CREATE OR REPLACE "+n.formatFunction("BEGIN RETURN NULL; END")).execute(ctx, conn); err == nil {
			effect = "accepts writes, but its triggers remain"
		}
	}
	if err == nil {
		err = newLockingStep(tables, true, n.GetDropSQL()).run(ctx, conn, time.Now().Add(timeout))
	}
	if err != nil {
		return fmt.Errorf("the write fence of %s %s: %w\nto remove it, run on the publisher: %s", n, effect, err, n.GetDropSQL())
	}
	return nil
}

func (n Name) formatFunction(body string) string {
	return "FUNCTION " + n.quoteFunction() + "() RETURNS trigger LANGUAGE plpgsql AS " + pg.QuoteLiteral(body)
}
