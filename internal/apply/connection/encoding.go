package connection

import (
	"pgfanout/internal/format/datum"
	"pgfanout/internal/format/schema"
)

// EncodeTableName converts a name from UTF-8.
func EncodeTableName(encoding string, name schema.TableName) (schema.TableName, error) {
	for _, part := range []*string{&name.Namespace, &name.Name} {
		converted, err := datum.FromUTF8(encoding, *part)
		if err != nil {
			return name, err
		}
		*part = string(converted)
	}
	return name, nil
}
