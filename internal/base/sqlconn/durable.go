package sqlconn

import (
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const canceledWaitKey = "canceled_standby_wait"

// ErrStandbyWaitCanceled reports a commit that is visible on the primary, but that a failover can erase.
var ErrStandbyWaitCanceled = errors.New("the wait of a commit for a synchronous standby was canceled")

// infoHandlerKey is the key of the argument of SetInfoHandler in pgconn.PgConn.CustomData.
const infoHandlerKey = "pgfanout.info_handler"

// SetInfoHandler makes a connection with the settings of Configure call handle for each message of the level INFO. handle may be nil.
func SetInfoHandler(conn *pgx.Conn, handle func()) {
	conn.PgConn().CustomData()[infoHandlerKey] = handle
}

// observeNotice implements SetInfoHandler. It also records a canceled wait for a synchronous standby, which the server reports as a warning before a
// successful result. The warning has no SQLSTATE of its own, and its text depends on lc_messages.
func observeNotice(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if wasCanceled, isConfigured := conn.CustomData()[canceledWaitKey].(*bool); isConfigured && notice.Routine == "SyncRepWaitForLSN" {
		*wasCanceled = true
	}
	if handle, _ := conn.CustomData()[infoHandlerKey].(func()); handle != nil && notice.SeverityUnlocalized == "INFO" {
		handle()
	}
}

// RunDurably calls commit, which must commit on conn, and fails unless the synchronous standbys have that commit.
// Only a connection with the settings of Configure detects that.
func RunDurably(conn *pgx.Conn, commit func() error) error {
	wasCanceled, isConfigured := conn.PgConn().CustomData()[canceledWaitKey].(*bool)
	if !isConfigured {
		return commit()
	}
	*wasCanceled = false
	err := commit()
	if err == nil && *wasCanceled {
		return ErrStandbyWaitCanceled
	}
	return err
}
