package command

import (
	"reflect"
	"testing"

	"pgfanout/internal/base/sqlconn"
)

const startPrefix = "START_REPLICATION SLOT s LOGICAL 0/0 "

var validCommands = map[string]Command{
	"IDENTIFY_SYSTEM;":         IdentifySystem{},
	"identify_system":          SQL{Text: "identify_system"},
	"SHOW data_directory_mode": SQL{Text: "SHOW data_directory_mode"},
	`"IDENTIFY_SYSTEM" 'open`:  SQL{Text: `"IDENTIFY_SYSTEM" 'open`},
	"":                         SQL{},
	`CREATE_REPLICATION_SLOT Abc  LOGICAL "pgoutput"`:                                        CreateSlot{Slot: "abc", Snapshot: SnapshotExport},
	`CREATE_REPLICATION_SLOT "1" TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT TWO_PHASE`:     CreateSlot{Slot: "1", IsTemporary: true, IsTwoPhase: true, Snapshot: SnapshotNothing},
	`CREATE_REPLICATION_SLOT s LOGICAL pgoutput (TWO_PHASE false, FAILOVER, SNAPSHOT 'use')`: CreateSlot{Slot: "s", Snapshot: SnapshotUse},
	`ALTER_REPLICATION_SLOT "s" ( FAILOVER true );`:                                          AlterSlot{Slot: "s"},
	`ALTER_REPLICATION_SLOT s (TWO_PHASE 0)`:                                                 AlterSlot{Slot: "s", IsTwoPhase: new(false)},
	"\nDROP_REPLICATION_SLOT s WAIT":                                                         DropSlot{Slot: "s", ShouldWait: true},
	`START_REPLICATION SLOT s LOGICAL A/00000010 ("proto_version" '4', streaming 'parallel', two_phase 'on', origin 'ANY', messages 'false', binary,
		publication_names '"O''N"",e" , Two-2,two-2')`: StartReplication{Slot: "s", LSN: 0xa_0000_0010, Publications: []string{`O'N",e`, "two-2"}, IsBinary: true, IsTwoPhase: true},
	startPrefix + "(proto_version 1, publication_names p, messages, origin 'none')": StartReplication{Slot: "s", Publications: []string{"p"}, IncludesMessages: true, OmitsOrigins: true},
	startPrefix + "(proto_version 1, publication_names 'F\xdcr')":                   StartReplication{Slot: "s", Publications: []string{"f\xdcr"}},
}

// invalidCommands maps each command to its SQLSTATE.
var invalidCommands = map[string]string{
	"IDENTIFY_SYSTEM; SELECT 1":                                               "42601",
	"TIMELINE_HISTORY 2":                                                      "0A000",
	"START_REPLICATION 0/0":                                                   "0A000",
	"START_REPLICATION SLOT s 0/0":                                            "0A000",
	"CREATE_REPLICATION_SLOT s PHYSICAL":                                      "0A000",
	"CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'other')":           "22023",
	"CREATE_REPLICATION_SLOT s LOGICAL pgoutput USE_SNAPSHOT EXPORT_SNAPSHOT": "42601",
	"CREATE_REPLICATION_SLOT s LOGICAL pgoutput (RESERVE_WAL)":                "0A000",
	`DROP_REPLICATION_SLOT "Upper"`:                                           "42602",
	`DROP_REPLICATION_SLOT "open`:                                             "42601",
	"START_REPLICATION SLOT s LOGICAL 100000000/0":                            "42601",
	startPrefix:                        "22023",
	startPrefix + "(proto_version '1'": "42601",
	startPrefix + "(proto_version '5', publication_names 'p')":                 "0A000",
	startPrefix + "(proto_version '1', publication_names 'p,')":                "42602",
	startPrefix + "(proto_version '1', publication_names 'p', streaming 'on')": "22023",
	startPrefix + "(proto_version '2', publication_names 'p', two_phase)":      "22023",
	startPrefix + "(proto_version '3', publication_names 'p', other 'on')":     "0A000",
}

func TestParse(t *testing.T) {
	t.Parallel()
	for query, expected := range validCommands {
		if actual, err := Parse(query); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: expected %+v, actual %+v, %v", query, expected, actual, err)
		}
	}
	for query, expectedCode := range invalidCommands {
		if actual, err := Parse(query); !sqlconn.HasErrorCode(err, expectedCode) {
			t.Errorf("%q: expected SQLSTATE %s, actual %+v, %v", query, expectedCode, actual, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for query := range validCommands {
		f.Add(query)
	}
	for query := range invalidCommands {
		f.Add(query)
	}
	f.Fuzz(func(t *testing.T, query string) {
		parsed, err := Parse(query)
		if (parsed == nil) != (sqlconn.GetErrorCode(err) != "") {
			t.Fatalf("expected either a command or an error with a SQLSTATE, actual %+v, %v", parsed, err)
		}
		if sql, isSQL := parsed.(SQL); isSQL && sql.Text != query {
			t.Fatalf("SQL: expected %q, actual %q", query, sql.Text)
		}
		if parsed == nil {
			return
		}
		// A name with a slash could denote the slot of another consumer.
		if slot := reflect.ValueOf(parsed).FieldByName("Slot"); slot.IsValid() && !slotNamePattern.MatchString(slot.String()) {
			t.Fatalf("the slot name %q is accepted", slot.String())
		}
	})
}
