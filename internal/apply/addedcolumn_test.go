package apply_test

import (
	"fmt"
	"testing"
)

// No row change follows ADD COLUMN, so only its default passes through the subscriber's type of the same name.
func TestAddedColumnRequiresLosslessType(t *testing.T) {
	const createItem = "CREATE TABLE item (id int PRIMARY KEY);"
	top, subscriber := start(t,
		createItem+"CREATE TYPE pair AS (a int, b int); CREATE TYPE fee AS (rate numeric(8, 3)); CREATE TYPE size AS (width int, height int)",
		createItem+"CREATE TYPE pair AS (b int, a int); CREATE TYPE fee AS (rate numeric(8, 1)); CREATE TYPE size AS (height int, width int)")
	top.Publisher.MustExec(t, "INSERT INTO item VALUES (1)")
	top.RequireConverged(t)
	subscriber.MustExec(t, "ALTER TABLE item ADD size size DEFAULT '(3,4)'")
	for _, column := range []struct{ name, definition string }{
		{"pair", "pair DEFAULT '(1,2)'"}, {"fee", "fee[] DEFAULT '{(1.125)}'"}, {"size", "size DEFAULT '(3,4)'"},
	} {
		top.Publisher.MustExec(t, "ALTER TABLE item ADD "+column.name+" "+column.definition)
		requireStop(t, top, "blocked", `column "`+column.name+`"`, "with the same modifiers and fields")
		subscriber.MustExec(t, fmt.Sprintf("DROP TYPE %s CASCADE", column.name))
		requireEqualRows(t, top)
	}
	requireText(t, subscriber.Database, "SELECT concat_ws(' ', (pair).a, fee[1].rate, (size).width) FROM item", "1 1.125 3")
}
