package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	// rooflineShare is the fraction of the flush roofline at which a target ratio is capped.
	rooflineShare = 0.8
	// suiteTargetRatio is the required geometric mean of a suite's ratios.
	suiteTargetRatio = 2.5
)

// measure describes a row of the report.
type measure struct {
	key, title, unit string
	isLowerBetter    bool
	// targetRatio is the required advantage over built-in replication; 0 is none.
	targetRatio float64
	// limit is the worst acceptable value; 0 is none.
	limit float64
	// rooflineRate is the rate that one flush of flushTime for each verdict allows; 0 is unbounded.
	rooflineRate float64
	flushTime    time.Duration
	// suiteName, if not empty, names the geometric mean that includes the row.
	suiteName string
	// isPeak marks a maximum over all scenarios, which is printed last.
	isPeak bool
}

// row holds the values of each contender by name.
type row struct {
	measure
	values map[string][]float64
}

// report holds the rows in the order of their first value.
type report struct{ rows []*row }

func (r *report) getRow(m measure) *row {
	index := slices.IndexFunc(r.rows, func(existing *row) bool { return existing.key == m.key })
	if index < 0 {
		index = len(r.rows)
		r.rows = append(r.rows, &row{measure: m, values: map[string][]float64{}})
	}
	return r.rows[index]
}

// add records one repetition.
func (r *report) add(m measure, contender Contender, value float64) {
	values := r.getRow(m).values
	values[contender.Name] = append(values[contender.Name], value)
}

// addMaximum keeps only the highest value.
func (r *report) addMaximum(m measure, contender Contender, value float64) {
	values := r.getRow(m).values
	values[contender.Name] = []float64{slices.Max(append(values[contender.Name], value))}
}

// getMedian returns NaN if the contender has no value.
func (r *row) getMedian(name string) float64 {
	sorted := slices.Sorted(slices.Values(r.values[name]))
	if len(sorted) == 0 {
		return math.NaN()
	}
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// getRatio returns the advantage of a contender over built-in replication, or NaN.
func (r *row) getRatio(name string) float64 {
	if r.isLowerBetter {
		return r.getMedian(builtInName) / r.getMedian(name)
	}
	return r.getMedian(name) / r.getMedian(builtInName)
}

func (r *row) formatValues(name string) string {
	values := r.values[name]
	if len(values) == 0 {
		return ""
	}
	text := formatNumber(r.getMedian(name))
	if len(values) > 1 {
		text += fmt.Sprintf(" (%s to %s)", formatNumber(slices.Min(values)), formatNumber(slices.Max(values)))
	}
	return text
}

// formatTarget describes the target and whether a contender's median meets it.
func (r *row) formatTarget(name string) string {
	value := r.getMedian(name)
	ratio := r.getRatio(name)
	var text string
	var isMet bool
	switch {
	case r.targetRatio > 0 && r.rooflineRate > 0 && r.targetRatio*r.getMedian(builtInName) > rooflineShare*r.rooflineRate:
		text = fmt.Sprintf("%gx, capped at 80%% of the roofline", r.targetRatio)
		isMet = value >= rooflineShare*r.rooflineRate
	case r.targetRatio > 0 && math.IsNaN(ratio):
		return fmt.Sprintf("%gx", r.targetRatio)
	case r.targetRatio > 0:
		text = fmt.Sprintf("%gx", r.targetRatio)
		isMet = ratio >= r.targetRatio
	case r.limit > 0 && r.isLowerBetter:
		text = "<= " + formatNumber(r.limit)
		isMet = value <= r.limit
	case r.limit > 0:
		text = ">= " + formatNumber(r.limit)
		isMet = value >= r.limit
	default:
		return ""
	}
	if isMet {
		return text + ": met"
	}
	return text + ": MISSED"
}

// getSuiteMean returns the geometric mean of each contender's medians in the rows of a suite.
func (r *report) getSuiteMean(suiteName string, contenders []Contender) *row {
	rows := slices.DeleteFunc(slices.Clone(r.rows), func(candidate *row) bool { return candidate.suiteName != suiteName })
	title := fmt.Sprintf("Geometric mean of %d workloads of %s", len(rows), suiteName)
	mean := &row{measure: measure{key: suiteName, title: title, unit: "txn/s", targetRatio: suiteTargetRatio}, values: map[string][]float64{}}
	for _, contender := range contenders {
		var logarithmSum float64
		for _, member := range rows {
			logarithmSum += math.Log(member.getMedian(contender.Name))
		}
		if !math.IsNaN(logarithmSum) {
			mean.values[contender.Name] = []float64{math.Exp(logarithmSum / float64(len(rows)))}
		}
	}
	return mean
}

// listPrintedRows returns the scenarios' rows, the suites' means and the peaks, in this order.
func (r *report) listPrintedRows(contenders []Contender) []*row {
	var rows, means, peaks []*row
	for _, candidate := range r.rows {
		if candidate.isPeak {
			peaks = append(peaks, candidate)
			continue
		}
		isSameSuite := func(earlier *row) bool { return earlier.suiteName == candidate.suiteName }
		if candidate.suiteName != "" && !slices.ContainsFunc(rows, isSameSuite) {
			means = append(means, r.getSuiteMean(candidate.suiteName, contenders))
		}
		rows = append(rows, candidate)
	}
	return slices.Concat(rows, means, peaks)
}

// print writes a Markdown table and a last line of KEY=VALUE pairs that starts with SUMMARY. Ratios,
// roofline shares and targets refer to the first contender.
func (r *report) print(output io.Writer, contenders []Contender, isVerified bool) {
	first := contenders[0].Name
	header := []string{"Measure", "Unit"}
	for _, contender := range contenders {
		header = append(header, contender.Name)
	}
	table := [][]string{append(header, "Ratio", "Target", "Share of the flush roofline")}
	summary := fmt.Sprintf("SUMMARY verified=%t", isVerified)
	for _, row := range r.listPrintedRows(contenders) {
		cells := []string{row.title, row.unit}
		for _, contender := range contenders {
			cells = append(cells, row.formatValues(contender.Name))
			if median := row.getMedian(contender.Name); !math.IsNaN(median) {
				summary += fmt.Sprintf(" %s.%s=%s", row.key, contender.Name, strings.ReplaceAll(formatNumber(median), ",", ""))
			}
		}
		var ratioText, rooflineText string
		if ratio := row.getRatio(first); !math.IsNaN(ratio) {
			ratioText = fmt.Sprintf("%.2fx", ratio)
			summary += fmt.Sprintf(" %s.ratio=%.2f", row.key, ratio)
		}
		if row.rooflineRate > 0 {
			rooflineText = fmt.Sprintf("%.0f%% of %s (flush %.3f ms)", 100*row.getMedian(first)/row.rooflineRate, formatNumber(row.rooflineRate), row.flushTime.Seconds()*1000)
			summary += fmt.Sprintf(" %s.roofline=%.0f", row.key, row.rooflineRate)
		}
		table = append(table, append(cells, ratioText, row.formatTarget(first), rooflineText))
	}
	printTable(output, table)
	fmt.Fprintf(output, "\n%s\n", summary)
}

func printTable(output io.Writer, table [][]string) {
	separator := make([]string, len(table[0]))
	for _, cells := range table {
		for index, cell := range cells {
			separator[index] = strings.Repeat("-", max(len(separator[index]), utf8.RuneCountInString(cell)))
		}
	}
	for _, cells := range slices.Insert(table, 1, separator) {
		for index, cell := range cells {
			fmt.Fprintf(output, "| %-*s ", len(separator[index]), cell)
		}
		fmt.Fprintln(output, "|")
	}
}

// formatNumber shows at least three significant digits of a value above 1.
func formatNumber(value float64) string {
	switch {
	case value >= 100:
		return groupDigits(int64(math.Round(value)))
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

func groupDigits(value int64) string {
	text := strconv.FormatInt(value, 10)
	for index := len(text) - 3; index > 0; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}
