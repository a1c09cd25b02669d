package sessionerror

import (
	"strings"
	"testing"

	"pgfanout/internal/format/failure"
)

func TestRepairSQLIsWholeOrAbsent(t *testing.T) {
	for size, expectedText := range map[int]string{100: "xxx", maxProblemTextSize: "status --json", maxRepairSQLSize: "is omitted"} {
		sql := strings.Repeat("x", size)
		actual := NewReported(failure.New(failure.CodeSubscriberSchema, "refused").WithRepairSQL(sql), "copy", "")
		if size == maxRepairSQLSize {
			sql = ""
		}
		if actual.Cause.RepairSQL != sql || !strings.Contains(actual.Text, expectedText) {
			t.Errorf("size %d: expected %d bytes of SQL and %q, actual %d bytes and %q", size, len(sql), expectedText, len(actual.Cause.RepairSQL), actual.Text)
		}
	}
}
