package stream

import (
	"encoding/json"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/protocol"
)

func TestBaselinePagesFitInResponses(t *testing.T) {
	changes := make([]schema.TableChange, 150_000)
	name := schema.TableName{Namespace: strings.Repeat("n", 63), Name: strings.Repeat("t", 63)}
	for index := range changes {
		changes[index].After = &schema.SliceTable{Table: (&schema.Table{OID: pg.OID(index), Name: name, Identity: schema.IdentityNone}).Seal()}
	}
	for offset := 0; ; {
		message := encodePage(changes, offset)
		if body, err := json.Marshal(message); err != nil || len(body) > protocol.MaxBodySize {
			t.Fatalf("page at offset %d: expected at most %d bytes, actual %d, error %v", offset, protocol.MaxBodySize, len(body), err)
		}
		page, err := entry.ParseSchemaChange(message)
		if err == nil && len(page) == 0 && offset == len(changes) {
			return
		}
		if err != nil || len(page) == 0 || page[0].GetTableOID() != pg.OID(offset) {
			t.Fatalf("page at offset %d does not start with that table: %d tables, error %v", offset, len(page), err)
		}
		offset += len(page)
	}
}
