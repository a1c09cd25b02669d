package target

// CanReorderRows reports whether operations of one kind on distinct keys may run in any order. The default of an
// unpublished column, such as nextval, would record the order of INSERTs.
func (t *Table) CanReorderRows(kind OperationKind) bool {
	return len(t.Key) > 0 && kind.IsChange() && !t.IsSequential && t.IsolatedKinds == 0 &&
		(kind != Insert || len(t.unpublishedColumns) == 0)
}
