package check

import (
	"context"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/target"
)

func (c *checker) checkRowLocalTriggers(ctx context.Context, conn *pgx.Conn, rowLocalNames []string) error {
	unknownNames, err := target.ListUnknownTriggerFunctions(ctx, conn, rowLocalNames)
	if err != nil {
		return err
	}
	for _, name := range unknownNames {
		c.addFinding(SeverityWarning, "row_local_triggers has "+name+", which is no trigger function on the subscriber",
			"write the schema and the name of the function in their exact case and without quotes, or remove it from the key")
	}
	return nil
}
