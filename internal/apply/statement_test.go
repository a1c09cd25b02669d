package apply_test

import (
	"testing"
)

func TestChangesGoToTheirPartition(t *testing.T) {
	const table = "CREATE TABLE event (time timestamptz PRIMARY KEY, count int)"
	top, subscriber := start(t, table, table+` PARTITION BY RANGE (time);
		CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (MINVALUE) TO ('2030-01-01 00:00+05');
		CREATE TABLE event_new PARTITION OF event FOR VALUES FROM ('2030-01-01 00:00+05') TO (MAXVALUE)`)
	top.Publisher.MustExec(t, "INSERT INTO event SELECT timestamptz '2030-01-01 00:00+05' + g * interval '0.5 s', 0 FROM generate_series(-5, 5) g")
	top.RequireConverged(t)
	countText := enableStatementLog(t, subscriber)
	commitBacklog(t, top, "UPDATE event SET count = 1")
	top.RequireConverged(t)
	requireNoReplay(t, subscriber)
	if countText("MERGE INTO ONLY public.event_old") == 0 {
		t.Fatal("no statement names the partition event_old")
	}
	subscriber.MustExec(t, "ALTER TABLE event DETACH PARTITION event_old")
	top.Publisher.MustExec(t, "UPDATE event SET count = 2")
	requireStop(t, top, "conflict", "the row does not exist")
	requireText(t, subscriber.Database, "SELECT max(count) FROM event_old", "1")
}

func TestFullIdentityKeepsUnchangedToastValues(t *testing.T) {
	top, subscriber := start(t, `CREATE TABLE keyed (id int PRIMARY KEY, count int, body text); CREATE TABLE keyless (LIKE keyed);
		ALTER TABLE keyed REPLICA IDENTITY FULL; ALTER TABLE keyless REPLICA IDENTITY FULL`, "")
	for _, name := range []string{"keyed", "keyless"} {
		top.Publisher.MustExec(t, "INSERT INTO "+name+" VALUES (1, 0, "+longText+")")
		top.RequireConverged(t)
		query := "SELECT max(chunk_id) FROM " + subscriber.MustQueryText(t, "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = '"+name+"'")
		valueID := subscriber.MustQueryText(t, query)
		commitBacklog(t, top, "UPDATE "+name+" SET count = 1", "UPDATE "+name+" SET count = 2")
		top.RequireConverged(t)
		requireText(t, subscriber.Database, query, valueID)
	}
}
