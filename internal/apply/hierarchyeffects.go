package apply

import (
	"cmp"
	"slices"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

// columnEffect is what a table change does to one column. The zero value leaves it as it was.
type columnEffect struct {
	newName         string
	newType         pg.OID
	newTypeModifier int32
	isDropped       bool
}

// listColumnEffects returns the effects by the earlier names of the columns, except for those that only leave the slice.
func listColumnEffects(change *schema.TableChange) map[string]columnEffect {
	effects := map[string]columnEffect{}
	if change.Before == nil || change.After == nil {
		return effects
	}
	for _, before := range change.Before.Table.Columns {
		effect := columnEffect{isDropped: slices.Contains(change.DroppedColumns, before.Number)}
		if index := change.After.Table.FindColumnByNumber(before.Number); index >= 0 {
			after := change.After.Table.Columns[index]
			if after.Name != before.Name {
				effect.newName = after.Name
			}
			if after.Type.OID != before.Type.OID || after.TypeModifier != before.TypeModifier {
				effect.newType, effect.newTypeModifier = after.Type.OID, after.TypeModifier
			}
		} else if !effect.isDropped {
			continue
		}
		effects[before.Name] = effect
	}
	return effects
}

// listUnchangedMembers returns the members of a hierarchy whose columns the message does not change like those of the others.
func (e *ddlRunner) listUnchangedMembers(members []schema.TableName) []schema.TableName {
	memberEffects := make(map[schema.TableName]map[string]columnEffect, len(members))
	for _, name := range members {
		memberEffects[name] = nil
	}
	expectedEffects := map[string]columnEffect{}
	for _, change := range e.messageChanges {
		name := cmp.Or(change.After, change.Before).Table.Name
		if _, isMember := memberEffects[name]; !isMember && (len(e.changes) != 1 || e.changes[0].GetTableOID() != change.GetTableOID()) {
			continue
		}
		memberEffects[name] = listColumnEffects(change)
		for column, effect := range memberEffects[name] {
			expectedEffects[column] = cmp.Or(expectedEffects[column], effect)
		}
	}
	return slices.DeleteFunc(members, func(name schema.TableName) bool {
		for column, effect := range memberEffects[name] {
			if effect != expectedEffects[column] {
				return false
			}
		}
		return e.schema.messageTables[name]
	})
}
