package check

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/cli/writefence"
)

// checkWriteFences reports each write fence on the publisher, and a role that cannot create one.
func (c *checker) checkWriteFences(ctx context.Context, conn *pgx.Conn) error {
	names, err := writefence.List(ctx, conn)
	if err != nil {
		return err
	}
	for _, name := range names {
		c.addFinding(SeverityWarning, fmt.Sprintf("a write fence rejects writes of the slice of subscription %s, for its promotion", name),
			"if the publisher should take those writes again, run on it: "+name.GetDropSQL())
	}
	var hasOtherOwner bool
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class WHERE relkind IN ('r', 'p') AND pg_relation_is_publishable(oid)
		AND NOT pg_has_role(relowner, 'USAGE'))`).Scan(&hasOtherOwner)
	if hasOtherOwner {
		c.addFinding(SeverityOK, "the role does not own every table, so a promotion can need a superuser to run the SQL of `pgfanout promote NAME --print-fence`", "")
	}
	return err
}

// checkSubscriberFences reports the write fences that a subscriber has from a dump or backup of the publisher, or as a former publisher.
func (c *checker) checkSubscriberFences(ctx context.Context, conn *pgx.Conn) error {
	names, err := writefence.List(ctx, conn)
	for _, name := range names {
		c.addFinding(SeverityWarning, fmt.Sprintf("the subscriber has a write fence of subscription %s, which also rejects copied and replicated rows of that slice", name),
			"run on the subscriber: "+name.GetDropSQL())
	}
	return err
}
