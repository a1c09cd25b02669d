package sqlconn

import (
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrStandbyWaitCanceled reports a commit that is visible on the primary, but that a failover can erase.
var ErrStandbyWaitCanceled = errors.New("the wait of a commit for a synchronous standby was canceled")

// SetInfoHandler makes a connection with the settings of Configure call handle for each message of the level INFO. handle may be nil.
func SetInfoHandler(conn *pgx.Conn, handle func()) {
	getState(conn.PgConn()).handleInfo = handle
}

// observeNotice implements SetInfoHandler. It also records a canceled wait for a synchronous standby, which the server reports as a warning before a
// successful result. The warning has no SQLSTATE of its own, and its text depends on lc_messages.
func observeNotice(conn *pgconn.PgConn, notice *pgconn.Notice) {
	state := getState(conn)
	if notice.Routine == "SyncRepWaitForLSN" {
		state.wasStandbyWaitCanceled = true
	}
	if state.handleInfo != nil && notice.SeverityUnlocalized == "INFO" {
		state.handleInfo()
	}
}

// RunDurably calls commit, which must commit on conn, and fails unless the synchronous standbys have that commit.
// Only a connection with the settings of Configure detects that.
func RunDurably(conn *pgx.Conn, commit func() error) error {
	state := getState(conn.PgConn())
	state.wasStandbyWaitCanceled = false
	err := commit()
	if err == nil && state.wasStandbyWaitCanceled {
		return ErrStandbyWaitCanceled
	}
	return err
}
