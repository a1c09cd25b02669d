package sqlconn

import (
	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/internal/base/pg"
)

const stateKey = "pgfanout.state"

// connState is what this package knows about a connection. It is one value of pgconn.PgConn.CustomData, so that the map
// does not change while other goroutines read the constant fields.
type connState struct {
	// These are constant once the connection is open, and any goroutine may read them.
	backendPID uint32         // 0 without Configure
	rank       pg.PrimaryRank // set by ConnectPrimary

	// These belong to the goroutine that uses the connection.
	wasStandbyWaitCanceled bool
	hasUncheckedError      bool   // see CloseIfStatementIsReplaced
	handleInfo             func() // see SetInfoHandler
}

// getState adds the state at its first call, which Configure makes part of the login.
func getState(conn *pgconn.PgConn) *connState {
	state, exists := conn.CustomData()[stateKey].(*connState)
	if !exists {
		state = &connState{}
		conn.CustomData()[stateKey] = state
	}
	return state
}
