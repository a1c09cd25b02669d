package check

import (
	"context"
	"fmt"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

// checkToastAccess warns if a row can enter the row filter with a TOAST value that the relay may not read.
func (c *checker) checkToastAccess(ctx context.Context, target *publication.Target) error {
	var oids []pg.OID
	for _, source := range target.Sources {
		if target.CopyFilters != nil && source.Actions&schema.ActionUpdate != 0 && source.Table.Identity == schema.IdentityKey {
			oids = append(oids, source.Table.OID)
		}
	}
	if len(oids) == 0 {
		return nil
	}
	const query = `SELECT EXISTS (SELECT FROM pg_class WHERE oid = ANY ($1) AND reltoastrelid <> 0
		AND NOT (has_schema_privilege('pg_toast', 'USAGE') AND has_table_privilege(reltoastrelid, 'SELECT')))`
	var isForbidden bool
	if err := c.publisher.Conn.QueryRow(ctx, query, oids).Scan(&isForbidden); err != nil || !isForbidden {
		return err
	}
	c.addEncodedFinding(SeverityWarning,
		fmt.Sprintf("the relay cannot read the TOAST values of table %s, so an UPDATE that moves such a row into the row filter can require a copy of the table", target.Table.Name),
		fmt.Sprintf("on the publisher: GRANT pg_read_all_data TO %s;", c.primary.Role))
	return nil
}
