package entry

import "testing"

func TestToastReferenceIsAnUnchangedValue(t *testing.T) {
	expected := ToastReference{RecordLSN: 1 << 40, RelationOID: 2, ValueOID: 1 << 31, RawSize: 4000, StoredSize: 2000, OldestOpenXID: 1<<31 + 7}
	// The first value has tag 129, whose first byte equals that of a reference.
	tuple := Tuple(AppendUnchanged(AppendToastReference(AppendValue(nil, make([]byte, 127)), expected)))
	values := make([]Value, 3)
	if err := tuple.Split(values); err != nil {
		t.Fatal(err)
	}
	for index, value := range values {
		actual, isReference := value.GetToastReference()
		if isReference != (index == 1) || isReference && actual != expected || value.IsUnchanged() != (index > 0) || (len(value.GetData()) == 0) != (index > 0) {
			t.Errorf("value %d: unexpected reference %+v, IsUnchanged %t or data %x", index, actual, value.IsUnchanged(), value.GetData())
		}
	}
	if _, _, err := Tuple(values[1][:toastReferenceSize-1]).CutValue(); err == nil {
		t.Error("expected an error for a truncated reference")
	}
}
