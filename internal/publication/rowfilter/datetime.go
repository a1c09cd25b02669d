package rowfilter

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"pgfanout/internal/format/datum"
)

// A date counts days, and a timestamp microseconds, from 2000-01-01. The extreme values of the integer
// type are the infinities.
const (
	minDate         = -2451545   // 4714-11-24 BC, also the first day of timestamps
	endDate         = 2145031949 // 5874898-01-01, exclusive
	endTimestampDay = 106751983  // 294277-01-01, exclusive
	epochUnixDay    = 10957
	secondsPerDay   = 24 * 60 * 60
)

func isFiniteDate(date int64) bool { return date != math.MinInt32 && date != math.MaxInt32 }

func isFiniteTimestamp(timestamp int64) bool {
	return timestamp != math.MinInt64 && timestamp != math.MaxInt64
}

func convertDateToTime(date int64) time.Time {
	return time.Unix((date+epochUnixDay)*secondsPerDay, 0).UTC()
}

// makeDate normalizes a month or day that is out of range.
func makeDate(year int, month time.Month, day int) int64 {
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix()/secondsPerDay - epochUnixDay
}

// makeTimestamp returns the finite timestamp at a number of microseconds from the start of a date.
func makeTimestamp(date, microseconds int64) (int64, error) {
	days, remainder := datum.SplitDays(microseconds)
	if date += days; date < minDate || date >= endTimestampDay {
		return 0, errOutOfRange
	}
	return date*datum.MicrosecondsPerDay + remainder, nil
}

func convertDateToTimestamp(date int64) (int64, error) {
	switch date {
	case math.MinInt32:
		return math.MinInt64, nil
	case math.MaxInt32:
		return math.MaxInt64, nil
	}
	return makeTimestamp(date, 0)
}

// splitTimestamp returns the date and the time of day. The date of an infinity is that infinity.
func splitTimestamp(timestamp int64) (date, microseconds int64) {
	if !isFiniteTimestamp(timestamp) {
		return timestamp >> 32, 0
	}
	return datum.SplitDays(timestamp)
}

func compareDateWithTimestamp(date, timestamp int64) int {
	timestampDate, microseconds := splitTimestamp(timestamp)
	return cmp.Or(cmp.Compare(date, timestampDate), cmp.Compare(0, microseconds))
}

func (r registry) addDateTimeFunctions() {
	r.add("+(interval,interval) -(interval,interval) -(interval)", buildIntervalSum)
	r.add("-(timestamp,timestamp) -(timestamptz,timestamptz)", buildTimestampDifference)
	r.add("+(date,integer) -(date,integer) +(integer,date)", buildDateSum)
	r.add("+(timestamp,interval) -(timestamp,interval) +(interval,timestamp) +(date,interval) -(date,interval) +(interval,date)",
		buildTimestampSum)
	r.add("extract(text,date) extract(text,timestamp) date_part(text,date) date_part(text,timestamp)", buildExtract)
	r.add("date_trunc(text,timestamp)", buildTruncation)
	r.add("timezone(text,timestamp) timezone(text,timestamptz)", func(c *call) (function, error) {
		if c.getKeyword() != "utc" {
			return nil, newUnsupportedError("a time zone other than 'UTC'", "compare with a constant of type timestamptz")
		}
		return func(arguments []value) (value, error) { return arguments[1], nil }, nil
	})
	r.addFunction("-(date,date)", func(arguments []value) (value, error) {
		if !isFiniteDate(arguments[0].integer) || !isFiniteDate(arguments[1].integer) {
			return null, errOutOfRange
		}
		return value{integer: arguments[0].integer - arguments[1].integer}, nil
	})
	r.addFunction("timestamp(date)", func(arguments []value) (value, error) {
		timestamp, err := convertDateToTimestamp(arguments[0].integer)
		return value{integer: timestamp}, err
	})
	r.addFunction("date(timestamp)", func(arguments []value) (value, error) {
		date, _ := splitTimestamp(arguments[0].integer)
		return value{integer: date}, nil
	})
	r.addFunction("time(timestamp)", func(arguments []value) (value, error) {
		date, microseconds := splitTimestamp(arguments[0].integer)
		return value{integer: microseconds, isNull: !isFiniteDate(date)}, nil
	})
	r.addFunction("isfinite(date)", func(arguments []value) (value, error) { return newBool(isFiniteDate(arguments[0].integer)), nil })
	r.addFunction("isfinite(timestamp) isfinite(timestamptz)", func(arguments []value) (value, error) {
		return newBool(isFiniteTimestamp(arguments[0].integer)), nil
	})
}

// getKeyword returns the first argument in lower case, or "" if it is not a constant.
func (c *call) getKeyword() string {
	if constant := c.arguments[0].constant; constant != nil {
		return strings.ToLower(string(constant.data))
	}
	return ""
}

// findOperand returns the index of the first of two arguments that has the given class.
func (c *call) findOperand(expected class) int {
	if c.arguments[0].getClass() == expected {
		return 0
	}
	return 1
}

func buildDateSum(c *call) (function, error) {
	dateIndex := c.findOperand(classDate)
	return func(arguments []value) (value, error) {
		date := arguments[dateIndex].integer
		if isFiniteDate(date) {
			if date += c.getSign() * arguments[1-dateIndex].integer; date < minDate || date >= endDate {
				return null, errOutOfRange
			}
		}
		return value{integer: date}, nil
	}, nil
}

func buildTimestampSum(c *call) (function, error) {
	intervalIndex := c.findOperand(classInterval)
	isDate := c.arguments[1-intervalIndex].getClass() == classDate
	return func(arguments []value) (value, error) {
		timestamp := arguments[1-intervalIndex].integer
		span, err := interval{}.add(decodeInterval(arguments[intervalIndex].data), c.getSign())
		if isDate && err == nil {
			timestamp, err = convertDateToTimestamp(timestamp)
		}
		if isFiniteTimestamp(timestamp) && err == nil {
			timestamp, err = addInterval(timestamp, span)
		}
		return value{integer: timestamp}, err
	}, nil
}

// addInterval adds months, then days, then time. Each intermediate result must be in range, and a
// day beyond the end of the resulting month becomes its last day.
func addInterval(timestamp int64, span interval) (int64, error) {
	date, microseconds := datum.SplitDays(timestamp)
	year, month, day := convertDateToTime(date).Date()
	month += time.Month(span.months)
	date = min(makeDate(year, month, day), makeDate(year, month+1, 0))
	_, monthErr := makeTimestamp(date, 0)
	_, dayErr := makeTimestamp(date+span.days, 0)
	days, remainder := datum.SplitDays(span.microseconds)
	timestamp, err := makeTimestamp(date+span.days+days, microseconds+remainder)
	return timestamp, cmp.Or(monthErr, dayErr, err)
}

// dateFields has the fields of EXTRACT. The calendar has no year 0.
var dateFields = map[string]func(t time.Time) int{
	"year": func(t time.Time) int {
		if t.Year() <= 0 {
			return t.Year() - 1
		}
		return t.Year()
	},
	"quarter": func(t time.Time) int { return (int(t.Month()) + 2) / 3 },
	"month":   func(t time.Time) int { return int(t.Month()) },
	"week":    func(t time.Time) int { _, week := t.ISOWeek(); return week },
	"day":     time.Time.Day,
	"doy":     time.Time.YearDay,
	"dow":     func(t time.Time) int { return int(t.Weekday()) },
	"isodow":  func(t time.Time) int { return (int(t.Weekday())+6)%7 + 1 },
	"hour":    time.Time.Hour,
	"minute":  time.Time.Minute,
}

func (c *call) newFieldError() error {
	return newUnsupportedError(fmt.Sprintf("field %q of %s", c.getKeyword(), c.name), rewriteRemedy)
}

func buildExtract(c *call) (function, error) {
	field := c.getKeyword()
	getField := dateFields[field]
	isDate := c.arguments[1].getClass() == classDate
	isFloat := c.resultType.class == classFloat
	if getField == nil || (isDate && (field == "hour" || field == "minute")) {
		return nil, c.newFieldError()
	}
	return func(arguments []value) (value, error) {
		date := arguments[1].integer
		microseconds := int64(0)
		if !isDate {
			date, microseconds = splitTimestamp(date)
		} else if _, err := convertDateToTimestamp(date); isFloat && err != nil { // date_part casts to timestamp
			return null, err
		}
		result := getField(convertDateToTime(date).Add(time.Duration(microseconds) * time.Microsecond))
		switch {
		case isFiniteDate(date) && isFloat:
			return value{float: float64(result)}, nil
		case isFiniteDate(date):
			return newDecimal(int64(result)).toValue()
		case field != "year":
			return null, nil
		case isFloat:
			return value{float: math.Inf(int(date))}, nil
		}
		return newSpecialNumeric(math.Inf(int(date))), nil
	}, nil
}

func buildTruncation(c *call) (function, error) {
	monthCount := map[string]time.Month{"year": 12, "quarter": 3, "month": 1}[c.getKeyword()]
	unit := map[string]time.Duration{"day": 24 * time.Hour, "hour": time.Hour, "minute": time.Minute, "second": time.Second}[c.getKeyword()]
	if monthCount == 0 && unit == 0 {
		return nil, c.newFieldError()
	}
	return func(arguments []value) (value, error) {
		date, microseconds := splitTimestamp(arguments[1].integer)
		switch {
		case !isFiniteDate(date):
			return arguments[1], nil
		case unit > 0:
			microseconds -= microseconds % unit.Microseconds()
		default:
			year, month, _ := convertDateToTime(date).Date()
			date = makeDate(year, month-(month-1)%monthCount, 1)
			microseconds = 0
		}
		timestamp, err := makeTimestamp(date, microseconds)
		return value{integer: timestamp}, err
	}, nil
}
