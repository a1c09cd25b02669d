package config_test

import (
	"fmt"
	"strings"
	"testing"

	"pgfanout/internal/config"
)

func TestGetStandbyQuorum(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{
		"":                            "{1 false true [db1:5432 db-2.example:5432 db1:5433]}",
		"None":                        "{0 false false []}",
		"db-2.example, db1:5433":      "{1 true false [db-2.example:5432 db1:5433]}",
		`any 2 ( "db1:5433" ,* )`:     "{2 false false [db1:5433 db1:5432 db-2.example:5432]}",
		"FIRST 2(DB1)":                "{2 true false [db1:5432 db1:5433]}",
		"1 (db1:5433)":                "{1 true false [db1:5433]}",
		"ANY 3 (*)":                   "requires 3 standbys, but at most 2",
		"ANY 2 (db1:5433, db1:5433)":  "requires 2 standbys, but at most 1",
		"db3":                         `names "db3", which is no host of dsn`,
		"ANY 0 (db1)":                 "is invalid",
		"ANY 1 ()":                    "is invalid",
		"ANY (db1)":                   "is invalid",
		"db1 db1":                     "is invalid",
		"db1,":                        "is invalid",
		"ANY 99999999999999999 (db1)": "is invalid",
	} {
		quorum, err := config.Publisher{DSN: "host=db1,db-2.example,db1 port=5432,5432,5433", WaitForStandbys: text}.GetStandbyQuorum()
		actual := fmt.Sprint(quorum)
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("wait_for_standbys = %q: expected %s, actual %s", text, expected, actual)
		}
	}
}
