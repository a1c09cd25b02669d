package history

import (
	_ "embed"
	"fmt"
	"strings"
)

// PublisherSQL runs on the publisher after the result of GetSchema. It creates the Publications.
var PublisherSQL = publisherSQL + featuresSQL

var (
	//go:embed publisher.sql
	publisherSQL string
	//go:embed features.sql
	featuresSQL string
	//go:embed schema.sql
	schemaSQL string
)

const partitionsSQL = `
CREATE TABLE history.event_day_0 PARTITION OF history.event (PRIMARY KEY (id, region)) FOR VALUES FROM (0) TO (1);
CREATE TABLE history.event_day_1 PARTITION OF history.event (PRIMARY KEY (id, region)) FOR VALUES FROM (1) TO (2);
`

// Region is a set of the two regions into which the rows are divided.
type Region int16

// The values of Region.
const (
	Region1 Region = 1 << iota
	Region2
	BothRegions = Region1 | Region2
)

// The publications. A subscriber receives exactly one of them, besides any of other tables.
const (
	PublicationAll     = "history_all"
	PublicationColumns = "history_columns"
	PublicationRegion1 = "history_region_1"
	PublicationRegion2 = "history_region_2"
)

// Publications maps each publication to the regions whose transactions it receives.
var Publications = map[string]Region{
	PublicationAll: BothRegions, PublicationColumns: BothRegions, PublicationRegion1: Region1, PublicationRegion2: Region2,
}

// OptionalTables can be added to PublicationColumns for the period of a Widening.
const OptionalTables = "history.document, history.tag"

// checksum is the sum of the hashes of some rows of a table.
type checksum struct {
	table  string
	region Region // BothRegions denotes the columns that PublicationColumns lists
}

var checksums = [...]checksum{
	{"counter", Region1}, {"counter", Region2}, {"account", Region1}, {"account", Region2}, {"account", BothRegions},
	{"document", Region1}, {"document", Region2}, {"bulk", Region1}, {"bulk", Region2}, {"tag", Region1}, {"tag", Region2},
	{"item", Region1}, {"item", Region2}, {"event", Region1}, {"event", Region2},
}

// Checksums holds a value, or its change, for each table and region.
type Checksums [len(checksums)]int64

// GetSchema returns the SQL that creates the tables for a subscriber of the given publication. The
// publisher uses that of PublicationAll.
func GetSchema(publication string) string {
	switch publication {
	case PublicationColumns:
		return schemaSQL + "ALTER TABLE history.account DROP balance, DROP note;\n"
	case PublicationRegion2:
		return schemaSQL + "ALTER TABLE history.receipt ALTER xid SET DEFAULT pg_current_xact_id();\n"
	default:
		return strings.Replace(schemaSQL, "/* partition key */", "PARTITION BY RANGE (day)", 1) + partitionsSQL
	}
}

func (c checksum) getName() string {
	if c.region == BothRegions {
		return c.table + "_columns"
	}
	return fmt.Sprintf("%s_%d", c.table, c.region)
}

// isPublished reports whether a subscriber of the publication has the checksum's rows and columns.
func (c checksum) isPublished(publication string) bool {
	if publication == PublicationColumns {
		return c.table == "counter" || c.region == BothRegions
	}
	return c.region&^Publications[publication] == 0
}

func (c checksum) isOptional(publication string) bool {
	return publication == PublicationColumns && strings.Contains(OptionalTables, "history."+c.table)
}

// buildChecksumSQL returns an array expression for the Checksums of a subscriber, in which those that it
// does not receive are 0.
func buildChecksumSQL(subscriber Subscriber) string {
	var elements []string
	for _, c := range checksums {
		switch {
		case !c.isPublished(subscriber.Publication) && !c.isOptional(subscriber.Publication):
			elements = append(elements, "0")
		case c.region == BothRegions:
			elements = append(elements, "(SELECT coalesce(sum(history.hash_row((id, region, code)::text)), 0) FROM history.account)")
		default:
			hash := "history.hash_row(t::text)"
			if c.table == "item" {
				hash = "history.hash_item(to_jsonb(t))"
			}
			condition := fmt.Sprintf("region = %d", c.region)
			if c.table == "event" && subscriber.KeepsPartitions {
				condition += " AND day >= (SELECT min(day) FROM history.event_day)"
			}
			elements = append(elements, fmt.Sprintf("(SELECT coalesce(sum(%s), 0) FROM history.%s t WHERE %s)", hash, c.table, condition))
		}
	}
	return "ARRAY[" + strings.Join(elements, ", ") + "]::bigint[]"
}

// buildDeltaSQL returns an array expression for the current transaction's change to the Checksums.
func buildDeltaSQL() string {
	var elements []string
	for _, c := range checksums {
		elements = append(elements, fmt.Sprintf("history.get_delta('%s')", c.getName()))
	}
	return "ARRAY[" + strings.Join(elements, ", ") + "]"
}
