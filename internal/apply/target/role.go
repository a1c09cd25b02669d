package target

// GetChangeRole returns, as SQL, the role as which the table's triggers and defaults must run, or "" for the connection's.
func (t *Table) GetChangeRole() string { return t.getRole(Insert | Update | Delete) }
