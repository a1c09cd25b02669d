package copysource

import (
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
)

func TestEnumKeyPermitsRefresh(t *testing.T) {
	table := &schema.Table{Columns: []schema.Column{{Name: "region", IsKey: true, Type: &schema.Type{OID: pg.FirstNormalOID, Kind: schema.KindEnum}}}}
	copied := copiedTable{target: &publication.Target{Table: table, Sources: []publication.Source{{Table: table}}, IsFullyPublished: true}}
	if columns := copied.listIdentityColumns(); len(columns) != 1 {
		t.Errorf("expected one identity column, actual %v", columns)
	}
}
