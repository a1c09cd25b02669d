package target

import (
	"fmt"
	"strings"
)

// A statement converts the text of a value when it reaches that row, and so after the BEFORE triggers of earlier rows. Those can
// change the settings that the conversion reads. pgfanout.restore_text_settings restores the same settings between statements.

// restoreTextSettingsSQL is a true condition that restores each changed setting. Only the first part of DateStyle affects the ISO form.
var restoreTextSettingsSQL = func() string {
	var conditions []string
	for _, setting := range [][2]string{
		{"array_nulls", "on"}, {"bytea_output", "hex"}, {"DateStyle", "ISO"}, {"extra_float_digits", "3"}, {"IntervalStyle", "postgres"}, {"lc_monetary", "C"}, {"xmloption", "content"},
	} {
		conditions = append(conditions, fmt.Sprintf("(pg_catalog.texteq(pg_catalog.split_part(pg_catalog.current_setting('%s'), ',', 1), '%s') OR pg_catalog.set_config('%[1]s', '%[2]s', false) IS NOT NULL)",
			setting[0], setting[1]))
	}
	return strings.Join(conditions, " AND ")
}()

// formatWithTextSettings returns an expression for the value of parameter, after whose evaluation the settings are the applier's.
// The subquery hides the volatile function from the planner, which otherwise could not use the value in an index condition.
func (b *builder) formatWithTextSettings(parameter string) string {
	followsTrigger := b.hasBeforeStatementTriggers || b.hasBeforeRowTriggers && !b.shape.isSingleRow
	if !followsTrigger || b.shape.kinds&(Insert|Update|Delete) == 0 || b.hasOnlyProvenCode && b.shape.isBatched {
		return parameter
	}
	return "(SELECT CASE WHEN " + restoreTextSettingsSQL + " THEN " + parameter + " END)"
}
