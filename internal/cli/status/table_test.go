package status

import (
	"regexp"
	"testing"

	"pgfanout/internal/protocol"
)

func TestTableStartsWithSummaryAndUnhealthySubscriptions(t *testing.T) {
	t.Parallel()
	report := &Report{Subscriptions: []Subscription{
		{Name: "a", State: protocol.StateStreaming}, {Name: "b", State: protocol.StateDisconnected},
		{Name: "c", State: protocol.StateStreaming}, {Name: "d", State: protocol.StateLost},
	}}
	expected := regexp.MustCompile(`^4 subscriptions: 1 lost, 1 disconnected, 2 streaming\n\nSUBSCRIPTION.*\nd .*\nb .*\na .*\nc .*\n`)
	if actual := report.FormatTable(); !expected.MatchString(actual) {
		t.Errorf("expected a match of %s, actual:\n%s", expected, actual)
	}
}
