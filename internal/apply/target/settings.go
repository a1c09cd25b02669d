package target

import "strings"

// plannerMode is a set of values of the planner's settings.
type plannerMode uint8

const (
	// plannerLookup leaves the planner only index lookups in nested loops, planned once for each statement.
	// The statistics of a catalog or of a new table can be arbitrarily wrong.
	plannerLookup plannerMode = iota
	// plannerPruning is plannerLookup with a plan for each execution. A generic plan locks all partitions.
	plannerPruning
	// plannerDefault has the values of any other session of the role, for the queries of triggers and defaults.
	plannerDefault
	plannerModeCount
)

var lookupSettings = []struct{ name, value string }{
	{"plan_cache_mode", "force_generic_plan"}, {"enable_seqscan", "off"}, {"enable_bitmapscan", "off"}, {"enable_hashjoin", "off"},
	{"enable_mergejoin", "off"}, {"enable_material", "off"}, {"enable_memoize", "off"}, {"max_parallel_workers_per_gather", "0"},
	{"jit", "off"}, {"enable_sort", "off"}, {"enable_incremental_sort", "off"},
}

// formatValue returns the value of a setting as SQL. NULL resets it.
func (m plannerMode) formatValue(lookupValue string) string {
	switch {
	case m == plannerDefault:
		return "NULL"
	case m == plannerPruning && lookupValue == "force_generic_plan":
		return "'force_custom_plan'"
	default:
		return "'" + lookupValue + "'"
	}
}

// formatTransition returns the statement that changes the mode. isLocal is the SQL argument of set_config.
func formatTransition(current, next plannerMode, isLocal string) string {
	var calls []string
	for _, setting := range lookupSettings {
		if value := next.formatValue(setting.value); value != current.formatValue(setting.value) {
			calls = append(calls, "pg_catalog.set_config('"+setting.name+"', "+value+", "+isLocal+")")
		}
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// LookupSettings gives a new connection the planner settings that a Writer expects.
var LookupSettings = formatTransition(plannerDefault, plannerLookup, "false") + ";"

var transitionSQL = func() (statements [plannerModeCount][plannerModeCount]string) {
	for current := range plannerModeCount {
		for next := range plannerModeCount {
			statements[current][next] = formatTransition(current, next, "false")
		}
	}
	return statements
}()

// setPlannerMode lasts beyond the transaction. No rollback undoes it, because no row follows one on the connection.
func (w *Writer) setPlannerMode(mode plannerMode) {
	if w.plannerMode != mode {
		w.Conn.Queue(transitionSQL[w.plannerMode][mode])
		w.plannerMode = mode
	}
}

// PermitsSequentialScans reports whether the connection has the default planner settings after the queued statements.
func (w *Writer) PermitsSequentialScans() bool { return w.plannerMode == plannerDefault }
