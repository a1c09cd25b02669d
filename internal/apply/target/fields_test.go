package target

import "testing"

func TestOnlyRetiredFieldNeedsNoSeparator(t *testing.T) {
	if actual := (&fieldMapping{isRetired: []bool{true}}).formatPadding("value"); actual != "value" {
		t.Errorf("expected the unchanged value, actual %s", actual)
	}
}
