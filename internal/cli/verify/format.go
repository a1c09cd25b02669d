package verify

import (
	"fmt"
	"strings"
)

// Format returns the result as text for a terminal.
func (r *Result) Format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s: ", r.Subscription, r.Table)
	switch {
	case r.IsSkipped:
		text.WriteString("skipped")
	case r.MisattachedCount > 0:
		fmt.Fprintf(&text, "%d partitions differ", r.MisattachedCount)
	case r.DifferenceCount == 0 && r.OmittedCount > 0:
		fmt.Fprintf(&text, "incomplete, %d rows", r.RowCount)
	case r.DifferenceCount == 0:
		fmt.Fprintf(&text, "equal, %d rows", r.RowCount)
	default:
		fmt.Fprintf(&text, "%d differ, %d rows", r.DifferenceCount, r.RowCount)
	}
	if r.IsBehind && !r.IsSkipped {
		text.WriteString(", apart from its pending changes")
	}
	if r.UndecidedCount > 0 {
		fmt.Fprintf(&text, ", except %d that are undecided", r.UndecidedCount)
	}
	if r.OmittedCount > 0 {
		fmt.Fprintf(&text, ", and %d that are not replicated", r.OmittedCount)
	}
	if r.KeptCount > 0 {
		fmt.Fprintf(&text, ", and %d that only the subscriber keeps", r.KeptCount)
	}
	if r.Note != "" {
		fmt.Fprintf(&text, " (%s)", r.Note)
	}
	text.WriteString("\n")
	if r.Fallback != "" {
		fmt.Fprintf(&text, "  scanned on the primary instead of copy_dsn: %s\n", r.Fallback)
	}
	for _, difference := range r.Differences {
		fmt.Fprintf(&text, "  %s\n", strings.TrimSpace(string(difference.Kind)+" "+difference.Key))
		writeRow(&text, "publisher: ", difference.Publisher, difference.PublisherCount)
		writeRow(&text, "subscriber:", difference.Subscriber, difference.SubscriberCount)
	}
	if omittedCount := r.DifferenceCount - int64(len(r.Differences)); omittedCount > 0 {
		fmt.Fprintf(&text, "  and %d more; raise --limit to list them\n", omittedCount)
	}
	return text.String()
}

func writeRow(text *strings.Builder, label, row string, count int) {
	if count == 1 {
		fmt.Fprintf(text, "    %s %s\n", label, row)
	} else if count > 1 {
		fmt.Fprintf(text, "    %s %s (%d rows)\n", label, row, count)
	}
}
