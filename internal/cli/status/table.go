package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"pgfanout/internal/config"
	"pgfanout/internal/protocol"
)

const unknown = "-"

// FormatTable returns the report as text for a terminal.
func (r *Report) FormatTable() string {
	var text strings.Builder
	rows := [][]string{{"SUBSCRIPTION", "STATE", "APPLIED LSN", "LAG", "DELAY", "TXN/S", "CATCH-UP", "UNTIL CAP", "PREPARED"}}
	subscriptions := slices.Clone(r.Subscriptions)
	slices.SortStableFunc(subscriptions, func(a, b Subscription) int { return cmp.Compare(b.GetHealth(), a.GetHealth()) })
	writeSummary(&text, subscriptions)
	for index := range subscriptions {
		rows = append(rows, subscriptions[index].formatRow(r.Time))
	}
	if len(r.Subscriptions) > 0 || len(r.ConsumerSlots) == 0 {
		writeRows(&text, rows)
		text.WriteString("\n")
	}
	r.writeConsumerRows(&text)
	rows = [][]string{{"RELAY", "STATE", "ADDRESS", "END LSN", "LAG", "CHANGE LOG"}}
	for _, relay := range r.Relays {
		row := []string{relay.Name, string(relay.State), relay.Address, unknown, unknown, unknown}
		if relay.EndLSN != 0 {
			row[3] = relay.EndLSN.String()
			row[4] = formatSize(int64(max(relay.PublisherLSN, relay.EndLSN) - relay.EndLSN))
			row[5] = formatSize(relay.LogSize) + " of " + formatSize(relay.MaxLogSize)
		}
		rows = append(rows, row)
	}
	writeRows(&text, rows)
	for _, relay := range r.Relays {
		if relay.State != protocol.RelayStreaming && relay.Error != "" {
			fmt.Fprintf(&text, "\n%s is %s: %s\n", relay.Name, relay.State, relay.Error)
		}
		if relay.ArchiveError != "" {
			fmt.Fprintf(&text, "\n%s cannot read the archive, which it needs after a long outage: %s; its log has the details\n", relay.Name, relay.ArchiveError)
		}
		if relay.StandbyWarning != "" {
			fmt.Fprintf(&text, "\n%s %s\n", relay.Name, relay.StandbyWarning)
		}
		if relay.State == RelayUnreachable {
			fmt.Fprintf(&text, "  pgfanout relay %s  # or `pgfanout up`, if it is not running\n", relay.Name)
		}
	}
	r.writeOtherReleases(&text)
	for index := range subscriptions {
		subscriptions[index].writeProblem(&text, r.Time)
		subscriptions[index].writeFlushLimit(&text)
		subscriptions[index].writeSavedRows(&text)
		subscriptions[index].writeAppliers(&text)
	}
	r.writeConsumerProblems(&text)
	return text.String()
}

// writeSummary counts several subscriptions by state, in the order of their first occurrence.
func writeSummary(text *strings.Builder, subscriptions []Subscription) {
	if len(subscriptions) < 2 {
		return
	}
	var states []protocol.State
	counts := map[protocol.State]int{}
	for index := range subscriptions {
		state := subscriptions[index].State
		if counts[state]++; counts[state] == 1 {
			states = append(states, state)
		}
	}
	parts := make([]string, len(states))
	for index, state := range states {
		parts[index] = fmt.Sprintf("%d %s", counts[state], state)
	}
	fmt.Fprintf(text, "%d subscriptions: %s\n\n", len(subscriptions), strings.Join(parts, ", "))
}

func writeRows(text *strings.Builder, rows [][]string) {
	writer := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintln(writer, strings.Join(row, "\t")) // a strings.Builder never fails
	}
	_ = writer.Flush()
}

func (s *Subscription) formatRow(now time.Time) []string {
	state := string(s.State)
	applied := unknown
	lag := unknown
	rate := unknown
	remaining := unknown
	prepared := unknown
	if s.State == protocol.StateCopying {
		state += fmt.Sprintf(" %d rows", s.CopiedRowCount)
		if s.EstimatedRowCount > 0 {
			state += fmt.Sprintf(" (%d%%)", min(100*s.CopiedRowCount/s.EstimatedRowCount, 99))
		}
		if s.CopyPhase != "" {
			state += ", " + strings.TrimSpace(string(s.CopyPhase)+" "+s.CopyTable)
		}
		if s.CopyRowsPerSecond > 0 {
			state += fmt.Sprintf(", %.0f rows/s, %s left", s.CopyRowsPerSecond, time.Duration(s.CopyRemainingSeconds)*time.Second)
		}
	}
	if s.AppliedLSN != 0 {
		applied = s.AppliedLSN.String()
		lag = formatSize(s.LagBytes)
	}
	if s.TransactionsPerSecond != nil {
		rate = strconv.FormatFloat(*s.TransactionsPerSecond, 'f', 0, 64)
	}
	if s.Generation != 0 && s.State != protocol.StateLost {
		remaining = formatSize(s.RemainingLagBytes) + " WAL, " + formatSize(s.RemainingLogBytes) + " log"
	}
	if len(s.Prepared) > 0 {
		prepared = fmt.Sprintf("%d, oldest %s", s.PreparedCount, formatDuration(now.Sub(s.Prepared[0].PreparedAt)))
	} else if !s.reportTime.IsZero() {
		prepared = "0"
	}
	return []string{s.Name, state, applied, lag, formatSeconds(s.LagSeconds), rate, formatSeconds(s.CatchUpSeconds), remaining, prepared}
}

func (s *Subscription) writeProblem(text *strings.Builder, now time.Time) {
	if s.CopyPause != "" {
		fmt.Fprintf(text, "\n%s: %s\n", s.Name, s.CopyPause)
	}
	if s.CopyStandby != "" {
		fmt.Fprintf(text, "\n%s: the copy has read rows from the standby %s\n", s.Name, s.CopyStandby)
	}
	if s.CopyFallback != "" {
		fmt.Fprintf(text, "\n%s: the copy has read the primary instead of copy_dsn; %s\n", s.Name, s.CopyFallback)
	}
	if s.State == protocol.StateCopying && s.CopyRestart != "" {
		fmt.Fprintf(text, "\n%s: %s\n", s.Name, s.CopyRestart)
	}
	if s.State == protocol.StateStreaming && s.Error != "" {
		fmt.Fprintf(text, "\n%s\n", s.DescribeState())
	}
	if s.GetHealth() == Healthy || (s.Relay == "" && s.Error == noRelayError) {
		return
	}
	fmt.Fprintf(text, "\n%s\n", s.DescribeState())
	for _, prepared := range s.Prepared {
		fmt.Fprintf(text, "  in doubt: GID %q, prepared at %s, %s ago, verdict %s\n",
			prepared.GID, prepared.LSN, formatDuration(now.Sub(prepared.PreparedAt)), prepared.Verdict)
	}
	for _, step := range s.NextSteps {
		fmt.Fprintf(text, "  %s\n", step)
	}
}

func (s *Subscription) writeFlushLimit(text *strings.Builder) {
	const minLimitingShare = 0.4
	if s.State == protocol.StateStreaming && s.VerdictFlushShare >= minLimitingShare {
		fmt.Fprintf(text, "\n%s: limited by verdict flushes, which take %.0f%% of the time\n", s.Name, 100*s.VerdictFlushShare)
		text.WriteString("  use a faster disk for the subscriber's WAL, or set coalesce_resolved_prepares = true or two_phase = false\n")
	}
}

func (s *Subscription) writeSavedRows(text *strings.Builder) {
	if s.SavedRowCount > 0 {
		fmt.Fprintf(text, "\n%s: saved rows: %d\n", s.Name, s.SavedRowCount)
		text.WriteString("  the subscriber's table pgfanout.saved_rows has what copies have removed; restore the rows that you need, and empty that table\n")
	}
}

// DescribeState returns the name, the state and the error in one line.
func (s *Subscription) DescribeState() string {
	description := fmt.Sprintf("%s: %s", s.Name, s.State)
	if s.ErrorLSN != nil {
		description += " at " + s.ErrorLSN.String()
	}
	if s.Error != "" {
		description += ": " + s.Error
	}
	return description
}

func formatSize(size int64) string { return config.ByteSize(size).String() }

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return unknown
	}
	const maximumSeconds = 1e9 // below the range of time.Duration
	return formatDuration(time.Duration(min(*seconds, maximumSeconds) * float64(time.Second)))
}

func formatDuration(duration time.Duration) string {
	if duration < 10*time.Second {
		return max(duration, 0).Round(100 * time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}
