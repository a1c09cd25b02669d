package apply

import (
	"pgfanout/internal/apply/ddl"
	"pgfanout/internal/config"
	"pgfanout/internal/format/schema"
)

// renameTypes leaves the types as they are under schema_changes = "none", where a renamed label needs a copy.
func (e *schemaEditor) renameTypes(change *schema.TableChange) error {
	if e.mode != config.SchemaChangesNone {
		return e.runRequired(func(g *ddl.Generator) {
			g.RenameTypes(change)
			g.AddLabels(&schema.TableChange{After: change.After})
		})
	}
	generator, err := e.generateStatements(func(g *ddl.Generator) { g.RenameTypes(change) })
	if err == nil && change.Rows == schema.RowsKept && change.HasRenamedLabel() && len(generator.Statements)+len(generator.Obstacles) > 0 {
		return e.requestCopy(change, "an enum label was renamed")
	}
	return err
}
