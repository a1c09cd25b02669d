package entry

import "pgfanout/internal/format/schema"

// ListAlteredTables returns the names, before and after, of the tables of a SchemaChange or Truncate message, and nil for another
// message. getName resolves the descriptors of the stream.
func ListAlteredTables(message Message, getName func(schema.TableID) schema.TableName) (names []schema.TableName, err error) {
	switch message.GetKind() {
	case MessageTruncate:
		truncate, err := ParseTruncate(message)
		for _, id := range truncate.Tables {
			names = append(names, getName(id))
		}
		return names, err
	case MessageSchemaChange:
		changes, err := ParseSchemaChange(message)
		for _, change := range changes {
			for _, version := range []*schema.SliceTable{change.Before, change.After} {
				if version != nil {
					names = append(names, version.Table.Name)
				}
			}
		}
		return names, err
	default:
		return nil, nil
	}
}
