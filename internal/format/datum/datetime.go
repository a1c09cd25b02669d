package datum

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"pgfanout/internal/base/pg"
)

const microsecondsPerSecond = 1_000_000

// postgresEpoch is the origin of dates and timestamps.
var postgresEpoch = pg.Timestamp(0).ToTime().UTC()

// MicrosecondsPerDay is the length of a day in a timestamp or an interval.
const MicrosecondsPerDay = 24 * 60 * 60 * microsecondsPerSecond

// SplitDays divides microseconds into whole days and a remainder that is not negative.
func SplitDays(microseconds int64) (days, remainder int64) {
	days = microseconds / MicrosecondsPerDay
	remainder = microseconds % MicrosecondsPerDay
	if remainder < 0 {
		return days - 1, remainder + MicrosecondsPerDay
	}
	return days, remainder
}

// findInfinity returns the text of an infinite value, or "". Each field of an infinite value has
// the extreme of its size, and maximum is that of value.
func findInfinity(value, maximum int64) string {
	switch value {
	case maximum:
		return "infinity"
	case -maximum - 1:
		return "-infinity"
	default:
		return ""
	}
}

// appendDay appends the ISO date that is days after postgresEpoch, and returns its era suffix.
func appendDay(dst []byte, days int64) (result []byte, era string) {
	year, month, day := postgresEpoch.AddDate(0, 0, int(days)).Date()
	if year <= 0 {
		year = 1 - year
		era = " BC"
	}
	dst = append(appendPadded(dst, uint64(year), 4), '-')
	return appendPadded(append(appendPadded(dst, uint64(month), 2), '-'), uint64(day), 2), era
}

// appendClock appends hours, minutes and seconds. The hours are unlimited.
func appendClock(dst []byte, microseconds uint64) []byte {
	seconds := microseconds / microsecondsPerSecond
	fraction := microseconds % microsecondsPerSecond
	dst = append(appendPadded(dst, seconds/3600, 2), ':')
	dst = appendPadded(append(appendPadded(dst, seconds/60%60, 2), ':'), seconds%60, 2)
	if fraction == 0 {
		return dst
	}
	return bytes.TrimRight(appendPadded(append(dst, '.'), fraction, 6), "0")
}

func appendDateText(dst, data []byte) ([]byte, error) {
	days := decodeSigned(data)
	if infinity := findInfinity(days, math.MaxInt32); infinity != "" {
		return append(dst, infinity...), nil
	}
	dst, era := appendDay(dst, days)
	return append(dst, era...), nil
}

func appendTimeText(dst, data []byte) ([]byte, error) {
	return appendClock(dst, decodeUnsigned(data)), nil
}

// appendTimetzText formats a time and a zone, which counts seconds west of UTC.
func appendTimetzText(dst, data []byte) ([]byte, error) {
	dst = appendClock(dst, decodeUnsigned(data[:8]))
	secondsEast := -decodeSigned(data[8:])
	if secondsEast >= 0 {
		dst = append(dst, '+')
	}
	dst, seconds := appendSign(dst, secondsEast)
	zeroField := []byte(":00")
	return bytes.TrimSuffix(bytes.TrimSuffix(appendClock(dst, seconds*microsecondsPerSecond), zeroField), zeroField), nil
}

func newTimestampFormatter(zone string) formatter {
	return func(dst, data []byte) ([]byte, error) {
		value := decodeSigned(data)
		if infinity := findInfinity(value, math.MaxInt64); infinity != "" {
			return append(dst, infinity...), nil
		}
		days, microseconds := SplitDays(value)
		dst, era := appendDay(dst, days)
		return append(append(appendClock(append(dst, ' '), uint64(microseconds)), zone...), era...), nil
	}
}

// appendIntervalText uses IntervalStyle postgres. A positive field after a negative one has an
// explicit sign, because IntervalStyle sql_standard otherwise reads a leading minus as global.
func appendIntervalText(dst, data []byte) ([]byte, error) {
	microseconds := decodeSigned(data[:8])
	days := decodeSigned(data[8:12])
	months := decodeSigned(data[12:])
	if infinity := findInfiniteInterval(data); infinity != "" {
		return append(dst, infinity...), nil
	}
	start := len(dst)
	followsNegative := false
	beginField := func(value int64) {
		dst = appendSeparator(dst, len(dst)-start, " ")
		if followsNegative && value > 0 {
			dst = append(dst, '+')
		}
		followsNegative = value < 0
	}
	units := [...]string{" year", " mon", " day"}
	for index, value := range [...]int64{months / 12, months % 12, days} {
		if value == 0 {
			continue
		}
		beginField(value)
		dst = append(strconv.AppendInt(dst, value, 10), units[index]...)
		if value != 1 {
			dst = append(dst, 's')
		}
	}
	if microseconds == 0 && len(dst) > start {
		return dst, nil
	}
	beginField(microseconds)
	if microseconds == math.MinInt64 { // the server parses a clock's magnitude first, which would overflow
		return fmt.Appendf(dst, "%d microseconds", microseconds), nil
	}
	return appendClock(appendSign(dst, microseconds)), nil
}
