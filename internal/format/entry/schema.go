package entry

import (
	"pgfanout/internal/base/codec"
	"pgfanout/internal/format/schema"
)

// AppendPreparedSchema appends a PreparedSchema message: the change that a prepared transaction will
// commit, without its changes to publications. ParseSchema decodes it.
func AppendPreparedSchema(dst []byte, change *schema.Change) []byte {
	return FinishMessage(schema.AppendChange(StartMessage(dst, MessagePreparedSchema), change), len(dst))
}

// AppendTableRewrite appends a TableRewrite message. The Insert messages of the table that follow are all of its rows.
func AppendTableRewrite(dst []byte, tableRewrite schema.TableRewrite) []byte {
	return FinishMessage(schema.AppendTableRewrite(StartMessage(dst, MessageTableRewrite), tableRewrite), len(dst))
}

// ParseTableRewrite decodes a TableRewrite message.
func ParseTableRewrite(message Message) (schema.TableRewrite, error) {
	return parseBody(message, schema.ReadTableRewrite)
}

// AppendSchemaChange appends a SchemaChange message. Its changes take effect together, so that tables can
// exchange their names, and precede the rows that depend on them.
func AppendSchemaChange(dst []byte, changes []schema.TableChange) []byte {
	return FinishMessage(codec.AppendList(StartMessage(dst, MessageSchemaChange), changes, schema.AppendTableChange), len(dst))
}

// ParseSchemaChange decodes a SchemaChange message.
func ParseSchemaChange(message Message) ([]schema.TableChange, error) {
	return parseBody(message, func(r *codec.Reader) []schema.TableChange {
		changes := codec.ReadList(r, schema.ReadTableChange)
		for _, change := range changes {
			if change.AddedValue != nil && Tuple(change.AddedValue.Value).Split(make([]Value, 1)) != nil {
				r.Fail()
			}
		}
		return changes
	})
}
