package target

import (
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// fieldRepair has the statements that give a composite type of the subscriber the fields of the publisher's.
type fieldRepair struct {
	statements []string
	hasDrop    bool
}

// planFieldRepair compares the outermost composite types that have the same name and other fields. The result may be empty.
func planFieldRepair(source *schema.Type, target *typeNode) (repair fieldRepair) {
	switch {
	case source.Kind == schema.KindDomain:
		return planFieldRepair(source.Element, target)
	case target.Kind == schema.KindDomain:
		return planFieldRepair(source, target.parts[0])
	case source.Kind == schema.KindArray && target.Kind == schema.KindArray:
		return planFieldRepair(source.Element, target.parts[0])
	case source.Kind != schema.KindComposite || target.Kind != schema.KindComposite || target.IsRowType || source.Namespace != target.Namespace || source.Name != target.Name:
		return repair
	}
	fields := slices.DeleteFunc(slices.Clone(source.Fields), func(field schema.Field) bool { return field.Type == nil })
	canHold := func(index int, field schema.Field) bool {
		return isLossless(field.Type, field.TypeModifier, target.parts[index], target.PartModifiers[index])
	}
	addAction := func(action string) {
		repair.statements = append(repair.statements, "ALTER TYPE "+source.GetName().Quote()+" "+action+" CASCADE")
	}
	// Fields correspond by their positions only if the publisher has dropped none.
	isRename := len(fields) == len(source.Fields) && len(target.parts) <= len(fields)
	for index, name := range target.PartNames {
		if position := slices.IndexFunc(fields, func(field schema.Field) bool { return field.Name == name }); position >= 0 && !canHold(index, fields[position]) {
			if nested := planFieldRepair(fields[position].Type, target.parts[index]); nested.statements != nil {
				return nested
			}
		}
		isRename = isRename && canHold(index, fields[index])
	}
	var finalRenames []string
	for index, name := range target.PartNames {
		switch {
		case len(fields) > 0 && fields[0].Name == name && canHold(index, fields[0]):
		case !isRename:
			addAction("DROP ATTRIBUTE " + pg.QuoteIdentifier(name))
			repair.hasDrop = true
			continue
		case slices.Contains(target.PartNames, fields[0].Name):
			addAction(fmt.Sprintf("RENAME ATTRIBUTE %s TO pgfanout_renamed_%d", pg.QuoteIdentifier(name), index))
			finalRenames = append(finalRenames, fmt.Sprintf("RENAME ATTRIBUTE pgfanout_renamed_%d TO %s", index, pg.QuoteIdentifier(fields[0].Name)))
		default:
			addAction("RENAME ATTRIBUTE " + pg.QuoteIdentifier(name) + " TO " + pg.QuoteIdentifier(fields[0].Name))
		}
		fields = fields[1:]
	}
	for _, action := range finalRenames {
		addAction(action)
	}
	for _, field := range fields {
		addAction("ADD ATTRIBUTE " + pg.QuoteIdentifier(field.Name) + " " + schema.FormatType(field.Type, field.TypeModifier))
	}
	return repair
}

func (r fieldRepair) formatSQL() string { return strings.Join(r.statements, "; ") }

// describeRisk returns the end of an error message.
func (r fieldRepair) describeRisk() string {
	switch {
	case r.hasDrop:
		return "; the repair SQL erases fields in every column of the type, so save their values first, and run `pgfanout verify` afterwards"
	case r.statements != nil:
		return "; the repair SQL changes every column of the type"
	}
	return ""
}
