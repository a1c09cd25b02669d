package scale

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30

	maxRelayMebibytes   = 512
	maxApplierMebibytes = 256
	maxRestartSeconds   = 3
	// maxLagIncreaseMilliseconds limits the dependence of the median lag on an age or a backlog.
	maxLagIncreaseMilliseconds = 20
)

// Figure is a measure with one value for each condition, such as a size or an age.
type Figure struct {
	Name, Unit string
	Values     []float64
	// Limit is the highest acceptable value; 0 if there is none.
	Limit float64
}

// IsMissed reports whether a value exceeds the limit or is NaN.
func (f *Figure) IsMissed() bool {
	for _, value := range f.Values {
		if isWithinLimit := value <= f.Limit; f.Limit != 0 && !isWithinLimit {
			return true
		}
	}
	return false
}

// Report holds a scenario's figures in the order of their first measurement.
type Report struct {
	Figures []*Figure
}

// GetFigure returns the named figure, or nil.
func (r *Report) GetFigure(name string) *Figure {
	for _, figure := range r.Figures {
		if figure.Name == name {
			return figure
		}
	}
	return nil
}

// addValue appends a value to the named figure, which it creates if necessary.
func (r *Report) addValue(name, unit string, value, limit float64) {
	figure := r.GetFigure(name)
	if figure == nil {
		figure = &Figure{Name: name, Unit: unit, Limit: limit}
		r.Figures = append(r.Figures, figure)
	}
	figure.Values = append(figure.Values, value)
}

// addIncrease records by how much the second value of the named figure exceeds the first.
func (r *Report) addIncrease(name string, limit float64) {
	figure := r.GetFigure(name)
	r.addValue(name+": increase", figure.Unit, figure.Values[1]-figure.Values[0], limit)
}

// CheckLimits returns an error that names the figures that exceed their limits.
func (r *Report) CheckLimits() error {
	var names []string
	for _, figure := range r.Figures {
		if figure.IsMissed() {
			names = append(names, figure.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("figures above their limits: %s", strings.Join(names, "; "))
	}
	return nil
}

// WriteTable prints one line for each figure.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FIGURE\tVALUES\tUNIT\tLIMIT\t")
	for _, figure := range r.Figures {
		var values []string
		for _, value := range figure.Values {
			values = append(values, formatValue(value))
		}
		var limit, result string
		if figure.Limit != 0 {
			limit = formatValue(figure.Limit)
			result = "ok"
		}
		if figure.IsMissed() {
			result = "MISSED"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", figure.Name, strings.Join(values, ", "), figure.Unit, limit, result)
	}
	return table.Flush()
}

func formatValue(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
