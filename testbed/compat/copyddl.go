package compat

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"pgfanout/internal/base/task"
	"pgfanout/testbed/topology"
)

// recurringDDLPeriod is much shorter than the first copy of a copyRound.
const recurringDDLPeriod = 700 * time.Millisecond

// copyLayout is the partitioning of the publisher's table in a copyRound.
type copyLayout struct {
	key    string
	bounds []string
}

var copyLayouts = []copyLayout{
	{}, {},
	{key: "PARTITION BY HASH (region)", bounds: []string{"FOR VALUES WITH (MODULUS 2, REMAINDER 0)", "FOR VALUES WITH (MODULUS 2, REMAINDER 1)"}},
	{key: "PARTITION BY LIST (region)", bounds: []string{"FOR VALUES IN (1)", "DEFAULT"}},
}

func (r *copyRound) createPublisherTable(ctx context.Context, name string) {
	r.executeSQL(ctx, r.top.Publisher, fmt.Sprintf("CREATE TABLE %s (%s PRIMARY KEY (region, id)) %s; ALTER TABLE %[1]s REPLICA IDENTITY %[4]s",
		name, copyColumnsSQL, r.layout.key, r.identity))
	r.partitionNames = make([]string, len(r.layout.bounds))
	for index := range r.layout.bounds {
		r.createPartition(ctx, name, index)
	}
}

func (r *copyRound) createPartition(ctx context.Context, parent string, index int) {
	r.partitionNames[index] = fmt.Sprint("$name_", len(r.log))
	r.executeSQL(ctx, r.top.Publisher, fmt.Sprintf("CREATE TABLE %s PARTITION OF %s %s; ALTER TABLE %[1]s REPLICA IDENTITY %[4]s",
		r.partitionNames[index], parent, r.layout.bounds[index], r.identity))
}

// replaceRows replaces the table or a partition. The rows keep their keys, but have new tokens unless the table is only rebuilt.
func (r *copyRound) replaceRows(ctx context.Context) {
	const reuseKeysSQL = " SELECT region, id, nextval('unused_id') FROM saved; DROP TABLE saved"
	execute := func(sql string) { r.executeSQL(ctx, r.top.Publisher, sql) }
	switch kind := r.random.IntN(3 + 2*len(r.partitionNames)); kind {
	case 0:
		execute("CREATE TABLE saved AS TABLE $name; DROP TABLE $name")
		r.createPublisherTable(ctx, "$name")
		execute("INSERT INTO $name" + reuseKeysSQL)
	case 1, 2:
		r.createPublisherTable(ctx, "successor")
		execute("INSERT INTO successor SELECT region, id, " + []string{"token", "nextval('unused_id')"}[kind-1] + ", amount, label FROM $name")
		execute("DROP TABLE $name; ALTER TABLE successor RENAME TO $name; ALTER INDEX successor_pkey RENAME TO $name_pkey")
	default:
		index := r.random.IntN(len(r.partitionNames))
		execute("CREATE TABLE saved AS TABLE " + r.partitionNames[index])
		if drawPercent(r.random, 30) {
			execute("TRUNCATE " + r.partitionNames[index])
		} else {
			execute("DROP TABLE " + r.partitionNames[index])
			r.createPartition(ctx, "$name", index)
		}
		execute("INSERT INTO $name" + reuseKeysSQL)
		return
	}
	r.hasSuccessor = true
}

// repeatDDL alters the table until its first copy has committed. $n is the number of a period, and $m its predecessor.
func (r *copyRound) repeatDDL(ctx context.Context) {
	sql := r.replacer.Replace(chooseItem(r.random, "ALTER TABLE $name ADD added_$n int DEFAULT $n", "ALTER TABLE $name ADD added_$n text, DROP IF EXISTS added_$m") +
		"; DELETE FROM $name WHERE token % 1000 = $n; INSERT INTO $name VALUES (1, nextval('unused_id'), nextval('unused_id'))")
	r.runStep("-- repeat: "+sql, func() error {
		period := 0
		return topology.WaitUntil(ctx, func(ctx context.Context) error {
			period++
			err := r.top.Publisher.Exec(ctx, strings.NewReplacer("$n", strconv.Itoa(period), "$m", strconv.Itoa(period-1)).Replace(sql))
			_, queryErr := topology.QueryValue[int](ctx, r.subscriber.GetDSN(), r.replacer.Replace("SELECT 1 FROM $name LIMIT 1"))
			return errors.Join(err, queryErr, task.Sleep(ctx, recurringDDLPeriod))
		})
	})
}
