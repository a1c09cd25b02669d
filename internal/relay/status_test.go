package relay

import (
	"testing"
	"time"

	"pgfanout/internal/protocol"
)

func TestOnlyIdleApplierWithStreamMayReportRarely(t *testing.T) {
	for name, test := range map[string]struct {
		age                         time.Duration
		isIdle, hasStream, expected bool
	}{
		"active":        {age: time.Second, expected: true},
		"paused active": {age: 3 * time.Second, hasStream: true},
		"idle":          {age: protocol.MaxIdleReportInterval, isIdle: true, hasStream: true, expected: true},
		"killed idle":   {age: 3 * time.Second, isIdle: true},
		"paused idle":   {age: 6 * time.Second, isIdle: true, hasStream: true},
	} {
		status := protocol.SlotStatus{Report: &protocol.Report{IsIdle: test.isIdle}, ReportAge: test.age, HasStream: test.hasStream}
		if actual := isReportRecent(&status); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
