package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pgfanout/testbed/probe"
)

// FormatLag returns a table of commit-to-visible lag in milliseconds: the time from a commit's
// acknowledgement to the first snapshot that has it. It has a row for the commits of each interval,
// with the percentiles of the slowest subscriber and the 99th percentile of each.
func FormatLag(record *Record, interval time.Duration) string {
	whole := make(probe.Samples, len(record.Subscribers))
	intervals := map[time.Duration]probe.Samples{}
	var text strings.Builder
	text.WriteString("start\tutc\tcommits\tp50\tp99\tmax")
	for index, subscriber := range record.Subscribers {
		text.WriteString("\t" + subscriber.Name)
		whole[index] = measureLag(record, subscriber)
		for _, sample := range whole[index] {
			start := sample.CommitTime.Sub(record.StartTime).Truncate(interval)
			if intervals[start] == nil {
				intervals[start] = make(probe.Samples, len(record.Subscribers))
			}
			intervals[start][index] = append(intervals[start][index], sample)
		}
	}
	writeRow := func(label string, start time.Duration, samples probe.Samples) {
		commitCount := 0
		for _, ofSubscriber := range samples {
			commitCount = max(commitCount, len(ofSubscriber))
		}
		fmt.Fprintf(&text, "\n%s\t%s\t%d\t%.1f\t%.1f\t%.1f", label, record.StartTime.Add(start).UTC().Format(time.TimeOnly), commitCount,
			samples.GetPercentile(50), samples.GetPercentile(99), samples.GetPercentile(100))
		for index := range samples {
			fmt.Fprintf(&text, "\t%.1f", samples[index:index+1].GetPercentile(99))
		}
	}
	for _, start := range slices.Sorted(maps.Keys(intervals)) {
		writeRow(start.String(), start, intervals[start])
	}
	writeRow("all", 0, whole)
	return text.String() + "\n"
}

func measureLag(record *Record, subscriber *SubscriberRecord) (samples []probe.Sample) {
	isSeen := make([]bool, len(record.Transactions))
	for _, sample := range subscriber.Samples {
		for _, receipt := range sample.Receipts {
			id := int(receipt.Key / 2)
			if receipt.Key < 0 || id >= len(isSeen) || isSeen[id] || !record.Transactions[id].isCommitAcknowledged() {
				continue
			}
			isSeen[id] = true
			endTime := record.Transactions[id].EndTime
			samples = append(samples, probe.Sample{CommitTime: record.StartTime.Add(endTime), Lag: max(0, sample.Time-endTime)})
		}
	}
	return samples
}
