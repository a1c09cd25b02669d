package sqlconn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// standbyTimeout limits RequireSynchronousStandby, unless its context ends sooner.
const standbyTimeout = 10 * time.Second

// ErrStandbyAbsent is the refusal of RequireSynchronousStandby.
var ErrStandbyAbsent = errors.New("synchronous standby does not confirm a commit")

// RequireSynchronousStandby fails, and closes conn, if a commit awaits an absent standby. It precedes an operator's change,
// because that would take effect on the primary even if its wait then failed. serverName is "publisher" or "subscriber".
func RequireSynchronousStandby(ctx context.Context, conn *pgx.Conn, serverName string) error {
	var standbyNames string
	if err := conn.QueryRow(ctx, "SELECT pg_catalog.current_setting('synchronous_standby_names')").Scan(&standbyNames); err != nil || standbyNames == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	_, err := conn.Exec(ctx, "SELECT pg_catalog.pg_logical_emit_message(true, 'pgfanout', '')")
	switch {
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Errorf("the %s's %w; start it, or remove it from synchronous_standby_names, and run the command again", serverName, ErrStandbyAbsent)
	case HasErrorCode(err, CodeInsufficientPrivilege): // the publisher's role does not otherwise need that function
		return nil
	}
	return err
}
