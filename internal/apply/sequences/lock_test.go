package sequences

import (
	"math"
	"math/rand/v2"
	"testing"

	"pgfanout/internal/base/sqlconn"
	"pgfanout/testbed/pgserver"
)

const commitAfterLockWaitSQL = "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP; END'; COMMIT"

func TestConcurrentRestartIsNotReverted(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	client, follower := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, client, "CREATE SEQUENCE keys")
	pgserver.MustExec(t, client, "BEGIN; ALTER SEQUENCE keys RESTART 1000")
	result := make(chan error)
	go func() {
		sequence := Sequence{SQLName: "keys", Increment: 1, MinValue: 1, MaxValue: math.MaxInt64}
		result <- sequence.advanceSequence(t.Context(), follower, new(int64(5)))
	}()
	pgserver.MustExec(t, client, commitAfterLockWaitSQL)
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	if actual := pgserver.MustQueryValue[int](t, client, "SELECT nextval('keys')"); actual != 1000 {
		t.Errorf("nextval: expected 1000, actual %d", actual)
	}
}

func TestConcurrentDropIsNoInternalError(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	client, follower := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, client, "CREATE SEQUENCE keys")
	pgserver.MustExec(t, client, "BEGIN; DROP SEQUENCE keys")
	result := make(chan error)
	go func() {
		sequence := Sequence{SQLName: "keys", Increment: 1, MinValue: 1, MaxValue: math.MaxInt64}
		result <- sequence.advanceSequence(t.Context(), follower, new(int64(5)))
	}()
	pgserver.MustExec(t, client, commitAfterLockWaitSQL)
	if err := <-result; !sqlconn.HasErrorCode(err, sqlconn.CodeUndefinedTable) {
		t.Errorf("expected SQLSTATE %s, actual %v", sqlconn.CodeUndefinedTable, err)
	}
}

func TestConcurrentNextvalIsNotReverted(t *testing.T) {
	server := pgserver.StartForTest(t, pgserver.Options{})
	client, follower := server.ConnectForTest(t, "postgres"), server.ConnectForTest(t, "postgres")
	pgserver.MustExec(t, client, "CREATE SEQUENCE keys; CREATE TABLE item (id int8 PRIMARY KEY)")
	result := make(chan error, 1)
	go func() {
		_, err := client.Exec(t.Context(), "INSERT INTO item SELECT nextval('keys') FROM generate_series(1, 500000)")
		result <- err
	}()
	sequence := Sequence{SQLName: "keys", Increment: 1, MinValue: 1, MaxValue: math.MaxInt64}
	for len(result) == 0 {
		value := pgserver.MustQueryValue[int64](t, follower, "SELECT last_value + $1 FROM keys", rand.IntN(1000))
		if err := sequence.advanceSequence(t.Context(), follower, &value); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-result; err != nil {
		t.Fatal(err)
	}
}
