package adopt

import (
	"context"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/cli/relayset"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
)

// objectID identifies a column of the publisher, or with the number 0 its table.
type objectID struct {
	table  pg.OID
	number int16
}

// objectName has either the name of a table, or that of a column with the OID of its table.
type objectName struct {
	table    schema.TableName
	tableOID pg.OID
	column   string
}

type nameAssignment struct {
	id   objectID
	name objectName
}

// nameHistory has the names of tables and columns in a range of the change log. A subscriber can have any prefix of that DDL.
type nameHistory struct {
	names      map[objectID][]objectName
	lastOwners map[objectName]objectID
	isReused   map[nameAssignment]bool
	state      *schema.State // at the end of the range
}

// readNameHistory returns the history from position, at which the schema is state, to the publisher's current LSN.
func (a *adopter) readNameHistory(ctx context.Context, position pg.LSN, state *schema.State) (*nameHistory, error) {
	h := &nameHistory{names: map[objectID][]objectName{}, lastOwners: map[objectName]objectID{}, isReused: map[nameAssignment]bool{}, state: state}
	for _, relation := range state.Relations.All() {
		h.addVersion(relation.Table)
	}
	endLSN, err := published.ReadCurrentLSN(ctx, a.publisher.Conn)
	if err != nil {
		return nil, err
	}
	a.Relays.WaitForLog(ctx, endLSN, a.Timeout)
	return h, a.Relays.ReadLog(ctx, relayset.LogRange{StartLSN: position, EndLSN: endLSN}, func(reader *logreader.Reader, message entry.Message) error {
		if message.GetKind() != entry.MessageSchema {
			return nil
		}
		change, err := entry.ParseSchema(message)
		if err != nil {
			return err
		}
		for _, relation := range change.Relations {
			h.addVersion(relation.Table)
		}
		h.state = reader.State
		return nil
	})
}

func (h *nameHistory) addVersion(table *schema.Table) {
	h.addName(objectID{table: table.OID}, objectName{table: table.Name})
	for _, column := range table.Columns {
		h.addName(objectID{table.OID, column.Number}, objectName{tableOID: table.OID, column: column.Name})
	}
}

func (h *nameHistory) addName(id objectID, name objectName) {
	if names := h.names[id]; len(names) == 0 || names[len(names)-1] != name {
		h.names[id] = append(names, name)
	}
	if owner, exists := h.lastOwners[name]; exists && owner != id {
		h.isReused[nameAssignment{owner, name}] = true
	}
	h.lastOwners[name] = id
}

// listReuses returns a nameReuse for each later name of a table or column whose former name was reused.
func (h *nameHistory) listReuses(table *schema.Table) (reuses []nameReuse) {
	last := h.state.Relations.Get(table.OID).Table
	h.visitReuses(objectID{table: table.OID}, func(former, later objectName) {
		reuses = append(reuses, nameReuse{formerTable: former.table, table: later.table, isDropped: last == nil})
	})
	for _, column := range table.Columns {
		h.visitReuses(objectID{table.OID, column.Number}, func(former, later objectName) {
			for _, name := range h.names[objectID{table: table.OID}] {
				reuses = append(reuses, nameReuse{
					formerTable: table.Name, table: name.table, formerColumn: former.column, column: later.column,
					isDropped: last == nil || last.FindColumnByNumber(column.Number) < 0,
				})
			}
		})
	}
	return reuses
}

func (h *nameHistory) visitReuses(id objectID, visit func(former, later objectName)) {
	names := h.names[id]
	for index, former := range names {
		if !h.isReused[nameAssignment{id, former}] || slices.Contains(names[:index], former) {
			continue
		}
		for offset, later := range names[index:] {
			if !slices.Contains(names[index:index+offset], later) && later != former {
				visit(former, later)
			}
		}
	}
}
