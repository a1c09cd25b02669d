package dump

import (
	"encoding/json"
	"fmt"
	"time"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/logreader"
	"pgfanout/internal/format/schema"
)

// line is one line of output. Every line has the LSN and XID of its entry.
type line struct {
	Type string `json:"type"`
	LSN  pg.LSN `json:"lsn"`
	XID  pg.XID `json:"xid"`

	EndLSN     pg.LSN    `json:"end_lsn,omitzero"`
	Time       time.Time `json:"time,omitzero"`
	GID        *string   `json:"gid,omitzero"`
	PrepareLSN pg.LSN    `json:"prepare_lsn,omitzero"`

	Table     string             `json:"table,omitzero"`
	Old       map[string]*string `json:"old,omitzero"`
	New       map[string]*string `json:"new,omitzero"`
	Unchanged []string           `json:"unchanged,omitzero"` // TOAST columns that an update did not write
	Tables    []string           `json:"tables,omitzero"`

	RestartIdentity bool   `json:"restart_identity,omitzero"`
	Message         string `json:"message,omitzero"`
}

var (
	entryTypes = map[entry.Kind]string{
		entry.Commit: "commit", entry.Prepare: "prepare", entry.CommitPrepared: "commit_prepared",
		entry.RollbackPrepared: "rollback_prepared", entry.Gap: "gap",
	}
	messageTypes = map[entry.MessageKind]string{
		entry.MessageInsert: "insert", entry.MessageUpdate: "update", entry.MessageDelete: "delete", entry.MessageTruncate: "truncate",
		entry.MessageSchema: "schema", entry.MessageAddedColumnValue: "add_column", entry.MessageFailure: "failure",
	}
)

type printer struct {
	*logreader.Reader
	encoder *json.Encoder
}

func (p *printer) decodeText(text string) string { return datum.DecodeText(p.State, text) }

func (p *printer) printMessage(message entry.Message) (err error) {
	output := &line{Type: messageTypes[message.GetKind()], LSN: p.Header.LSN, XID: p.Header.XID}
	switch message.GetKind() {
	case entry.MessageBegin:
		p.describeHeader(output)
	case entry.MessageInsert, entry.MessageUpdate, entry.MessageDelete:
		err = p.describeRow(output, message)
	case entry.MessageTruncate:
		err = p.describeTruncate(output, message)
	case entry.MessageSchema:
		err = p.describeSchema(output, message)
	case entry.MessageAddedColumnValue:
		err = p.describeAddedColumnValue(output, message)
	case entry.MessageFailure:
		var failure entry.Failure
		if failure, err = entry.ParseFailure(message); err == nil {
			output.Message = p.decodeText(failure.Error.Describe("NAME"))
		}
	default:
		return nil
	}
	if err != nil {
		return fmt.Errorf("entry at %s: %w", p.Header.LSN, err)
	}
	return p.encoder.Encode(output)
}

func (p *printer) describeHeader(output *line) {
	output.Type = entryTypes[p.Header.Kind]
	output.EndLSN = p.Header.EndLSN
	output.Time = p.Header.Time.ToTime().UTC()
	if p.Header.Kind != entry.Commit && p.Header.Kind != entry.Gap {
		output.GID = new(p.decodeText(p.Header.GID))
		output.PrepareLSN = p.Header.PrepareLSN
	}
}

func (p *printer) describeRow(output *line, message entry.Message) error {
	row, table, err := p.ParseRow(message)
	if err != nil {
		return err
	}
	output.Table = p.decodeText(table.Name.String())
	output.Old, err = p.describeTuple(output, table, row.Old, true)
	if err != nil {
		return err
	}
	output.New, err = p.describeTuple(output, table, row.New, false)
	return err
}

// describeTuple omits from an old tuple the columns outside the replica identity, which WAL lacks.
func (p *printer) describeTuple(output *line, table *schema.Table, tuple entry.Tuple, isOld bool) (map[string]*string, error) {
	if len(tuple) == 0 {
		return nil, nil
	}
	values := make([]entry.Value, len(table.Columns))
	if err := tuple.Split(values); err != nil {
		return nil, err
	}
	texts := map[string]*string{}
	for index, column := range table.Columns {
		if name := p.decodeText(column.Name); values[index].IsUnchanged() {
			output.Unchanged = append(output.Unchanged, name)
		} else if !isOld || column.IsKey {
			texts[name] = p.formatValue(column.Type, values[index])
		}
	}
	return texts, nil
}

// formatValue describes an unreadable value in place, so that the rest of the row remains visible.
func (p *printer) formatValue(t *schema.Type, value entry.Value) *string {
	if value.IsNull() {
		return nil
	}
	text, err := datum.AppendText(nil, t, value.GetData())
	if err != nil {
		return new(fmt.Sprintf("<%s>", p.decodeText(err.Error())))
	}
	return new(p.decodeText(string(text)))
}

func (p *printer) describeTruncate(output *line, message entry.Message) error {
	truncate, tables, err := p.ParseTruncate(message)
	if err != nil {
		return err
	}
	output.RestartIdentity = truncate.RestartIdentity
	for _, table := range tables {
		output.Tables = append(output.Tables, p.decodeText(table.Name.String()))
	}
	return nil
}

func (p *printer) describeSchema(output *line, message entry.Message) error {
	change, err := entry.ParseSchema(message)
	if err != nil {
		return err
	}
	for _, relation := range change.Relations {
		output.Tables = append(output.Tables, p.decodeText(relation.Table.Name.String()))
	}
	return nil
}

func (p *printer) describeAddedColumnValue(output *line, message entry.Message) error {
	fill, err := entry.ParseAddedColumnValue(message)
	if err != nil {
		return err
	}
	table, err := p.GetTable(fill.Table)
	if err != nil {
		return err
	}
	if int(fill.ColumnIndex) >= len(table.Columns) {
		return fmt.Errorf("column index %d exceeds the %d columns of table %s", fill.ColumnIndex, len(table.Columns), table.Name)
	}
	column := table.Columns[fill.ColumnIndex]
	output.Table = p.decodeText(table.Name.String())
	output.New = map[string]*string{p.decodeText(column.Name): p.formatValue(column.Type, fill.Value)}
	return nil
}
