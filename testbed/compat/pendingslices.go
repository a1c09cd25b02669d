package compat

// With Options.HasPublicationChanges, a pendingRound changes publications inside and beside the prepared transactions
// that write, create and detach their tables.

var changingPublications = []pendingPublication{{"leaves", "FOR TABLE receipt"}, {"roots", "FOR TABLE receipt WITH (publish_via_partition_root)"}, {"lists", ""}}

const changingSchema = pendingSchema + "; ALTER PUBLICATION leaves ADD TABLE {schema}.{root}, {schema}.item; ALTER PUBLICATION roots ADD TABLE {schema}.{root}"

const (
	createPartitionSQL = "CREATE TABLE {schema}.day_{n} PARTITION OF {schema}.{root} FOR VALUES IN ({n}); INSERT INTO {schema}.day_{n} VALUES (-1, {n}), (-2, {n})"
	detachPartitionSQL = "INSERT INTO {schema}.day_{day} VALUES ({n}, {day}); ALTER TABLE {schema}.{root} DETACH PARTITION {schema}.day_{day}"
	writeItemSQL       = "INSERT INTO {schema}.item VALUES ({n}, {n}), (-{n}, {n}); UPDATE {schema}.item SET amount = {n}"
)

// The publisher rejects those of changingTemplates that do not fit its present state.
var changingTemplates = []pendingTemplate{
	{createPartitionSQL, "{day}", "{n}"},
	{createPartitionSQL + "; ALTER PUBLICATION leaves ADD TABLE {schema}.day_{n} WHERE (id % 2 = 0)", "{day}", "{n}"},
	{sql: detachPartitionSQL},
	{sql: detachPartitionSQL + "; ALTER PUBLICATION lists ADD TABLE {schema}.day_{day}; ALTER PUBLICATION roots ADD TABLE {schema}.day_{day}"},
	{sql: writeItemSQL + "; ALTER PUBLICATION leaves DROP TABLE {schema}.item; ALTER PUBLICATION leaves ADD TABLE {schema}.item WHERE (id > -{old})"},
	{sql: writeItemSQL + "; ALTER PUBLICATION roots ADD TABLE {schema}.item WHERE (id < {old})"},
	{sql: "ALTER PUBLICATION roots DROP TABLE {schema}.item; " + writeItemSQL},
	{sql: "CREATE TABLE {schema}.item_{n} (id int PRIMARY KEY); INSERT INTO {schema}.item_{n} VALUES ({n})"},
	{sql: "ALTER PUBLICATION leaves ADD TABLES IN SCHEMA {schema}"},
	{sql: "ALTER PUBLICATION leaves DROP TABLES IN SCHEMA {schema}"},
	{sql: "ALTER PUBLICATION roots ADD TABLES IN SCHEMA {schema}"},
	{sql: "ALTER PUBLICATION roots DROP TABLES IN SCHEMA {schema}"},
}

// rejectedTemplateCodes has the SQLSTATEs of a row without a partition, a table that is not one, and a missing or duplicate member of a publication.
var rejectedTemplateCodes = []string{"23514", "42P01", "42704", "42710"}
