package target

// HasCode reports whether the table's statements can call a function that depends on search_path or the role.
func (t *Table) HasCode() bool { return t.hasCode }

// AssumeCode prepares the table for a statement that adds such a call to it.
func (t *Table) AssumeCode() {
	t.hasCode = true
	if t.IsConfined() {
		t.executor.hasCode = true
	}
}
