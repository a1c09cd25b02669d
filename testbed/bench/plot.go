package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
)

// point is the lag in milliseconds at a committed rate.
type point struct{ rate, p50, p99 float64 }

// curve is the points of one contender in one repetition.
type curve struct {
	name   string
	points []point
}

var curveColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"}

// renderPlot returns an SVG image of lag, on a logarithmic axis, against the committed rate.
func renderPlot(curves []curve) []byte {
	const left, right, top, bottom = 80.0, 730.0, 70.0, 390.0
	const minLag = 0.1
	maxRate := 1.0
	maxLag := 100.0
	for _, c := range curves {
		for _, p := range c.points {
			maxRate = max(maxRate, p.rate)
			maxLag = max(maxLag, p.p99)
		}
	}
	rateStep := math.Pow(10, math.Ceil(math.Log10(maxRate/10)))
	if maxRate/rateStep < 4 {
		rateStep /= 2
	}
	maxRate = math.Ceil(maxRate/rateStep) * rateStep
	decadeCount := math.Ceil(math.Log10(maxLag / minLag))
	getX := func(rate float64) float64 { return left + (right-left)*rate/maxRate }
	getY := func(lag float64) float64 { return bottom - (bottom-top)*math.Log10(max(1, lag/minLag))/decadeCount }

	var svg bytes.Buffer
	writeText := func(x, y float64, attributes, text string) {
		fmt.Fprintf(&svg, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
	}
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 770 445" font-family="sans-serif" font-size="13">` + "\n")
	svg.WriteString(`<rect width="770" height="445" fill="white"/>` + "\n")
	writeText(left, 24, `font-size="15" font-weight="bold"`, "Commit-to-visible lag of the slowest of 14 subscribers, 1% two-phase")
	writeText(right, 50, `text-anchor="end"`, "solid: p99, dashed: p50")
	writeText((left+right)/2, bottom+42, `text-anchor="middle"`, "transactions committed per second")
	for rate := 0.0; rate <= maxRate; rate += rateStep {
		fmt.Fprintf(&svg, "<path d=\"M%.1f %.0fV%.0f\" stroke=\"#ddd\"/>\n", getX(rate), top, bottom)
		writeText(getX(rate), bottom+18, `text-anchor="middle"`, groupDigits(int64(rate)))
	}
	for decade := range int(decadeCount) + 1 {
		lag := minLag * math.Pow10(decade)
		fmt.Fprintf(&svg, "<path d=\"M%.0f %.1fH%.0f\" stroke=\"#ddd\"/>\n", left, getY(lag), right)
		writeText(left-8, getY(lag)+4, `text-anchor="end"`, fmt.Sprintf("%.6g ms", lag))
	}
	var names []string
	for _, c := range curves {
		isNew := !slices.Contains(names, c.name)
		if isNew {
			names = append(names, c.name)
		}
		nameIndex := slices.Index(names, c.name)
		color := curveColors[nameIndex%len(curveColors)]
		if isNew {
			writeText(left+120*float64(nameIndex), 50, fmt.Sprintf(`font-weight="bold" fill=%q`, color), c.name)
		}
		var p50Points, p99Points string
		for _, p := range c.points {
			p50Points += fmt.Sprintf("%.1f,%.1f ", getX(p.rate), getY(p.p50))
			p99Points += fmt.Sprintf("%.1f,%.1f ", getX(p.rate), getY(p.p99))
			fmt.Fprintf(&svg, "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"3.5\" fill=%q/>\n", getX(p.rate), getY(p.p99), color)
		}
		fmt.Fprintf(&svg, "<polyline points=%q fill=\"none\" stroke=%q stroke-width=\"2\"/>\n", p99Points, color)
		fmt.Fprintf(&svg, "<polyline points=%q fill=\"none\" stroke=%q stroke-dasharray=\"5 4\"/>\n", p50Points, color)
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}
