package target

// HasCode reports whether the table's statements can call a function that depends on search_path or the role.
func (t *Table) HasCode() bool { return t.hasCode }
