package target

// ReleaseRows drops the writer's references to the tuples of earlier calls, which can belong to a large buffer.
func (w *Writer) ReleaseRows() { clear(w.values[:cap(w.values)]) }
