package sqlconn

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestStandbyAcceptsConnectionWithSerializableDefault(t *testing.T) {
	primary := pgserver.StartForTest(t, pgserver.Options{Settings: map[string]string{"default_transaction_isolation": "serializable"}})
	standby, err := primary.StartStandby(t.Context(), "standby", pgserver.Options{})
	topology.RequireNoError(t, err)
	t.Cleanup(func() { topology.RequireNoError(t, standby.Close()) })
	connConfig, err := pgconn.ParseConfig(standby.GetDSN("postgres"))
	topology.RequireNoError(t, err)
	Configure(connConfig, nil)
	conn, err := pgconn.ConnectConfig(t.Context(), connConfig)
	topology.RequireNoError(t, err)
	Close(conn)
}
