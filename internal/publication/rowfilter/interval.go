package rowfilter

import (
	"cmp"
	"encoding/binary"
	"math"

	"pgfanout/internal/format/datum"
)

// interval is a value of type interval, whose send format is microseconds i64 | days i32 | months i32.
type interval struct{ microseconds, days, months int64 }

// The infinite intervals, from PostgreSQL 17.
var (
	maxInterval = interval{math.MaxInt64, math.MaxInt32, math.MaxInt32}
	minInterval = interval{math.MinInt64, math.MinInt32, math.MinInt32}
)

// errIntervalRange reports values whose arithmetic differs between versions of PostgreSQL.
var errIntervalRange = newUnsupportedError("arithmetic on an infinite or overflowing interval", "exclude such values with CASE")

func decodeInterval(data []byte) interval {
	return interval{decodeInteger(data[:8]), decodeInteger(data[8:12]), decodeInteger(data[12:])}
}

func (i interval) isFinite() bool { return i != maxInterval && i != minInterval }

func (i interval) toValue(buffer *[16]byte) value {
	binary.BigEndian.PutUint64(buffer[:], uint64(i.microseconds))
	binary.BigEndian.PutUint32(buffer[8:], uint32(i.days))
	binary.BigEndian.PutUint32(buffer[12:], uint32(i.months))
	return value{data: buffer[:]}
}

// compareIntervals counts a month as 30 days and a day as 24 hours.
func compareIntervals(a, b []byte) int {
	x := decodeInterval(a)
	y := decodeInterval(b)
	xDays, xRemainder := datum.SplitDays(x.microseconds)
	yDays, yRemainder := datum.SplitDays(y.microseconds)
	return cmp.Or(cmp.Compare(xDays+x.days+30*x.months, yDays+y.days+30*y.months), cmp.Compare(xRemainder, yRemainder))
}

// add returns i + sign*other, where sign is 1 or -1.
func (i interval) add(other interval, sign int64) (interval, error) {
	operate := addIntegers
	if sign < 0 {
		operate = subtractIntegers
	}
	microseconds, err := operate(i.microseconds, other.microseconds)
	sum := interval{microseconds, i.days + sign*other.days, i.months + sign*other.months}
	if err != nil || sum.days != int64(int32(sum.days)) || sum.months != int64(int32(sum.months)) ||
		!i.isFinite() || !other.isFinite() || !sum.isFinite() {
		return interval{}, errIntervalRange
	}
	return sum, nil
}

// getSign returns -1 for a subtraction and 1 for an addition.
func (c *call) getSign() int64 {
	if c.name == "-" {
		return -1
	}
	return 1
}

func buildIntervalSum(c *call) (function, error) {
	var buffer [16]byte
	return func(arguments []value) (value, error) {
		var first interval
		if len(arguments) > 1 {
			first = decodeInterval(arguments[0].data)
		}
		sum, err := first.add(decodeInterval(arguments[len(arguments)-1].data), c.getSign())
		return sum.toValue(&buffer), err
	}, nil
}

func buildTimestampDifference(c *call) (function, error) {
	var buffer [16]byte
	return func(arguments []value) (value, error) {
		a := arguments[0].integer
		b := arguments[1].integer
		switch {
		case isFiniteTimestamp(a) && isFiniteTimestamp(b):
			difference, err := subtractIntegers(a, b)
			if err != nil {
				return null, errIntervalRange
			}
			return interval{difference % datum.MicrosecondsPerDay, difference / datum.MicrosecondsPerDay, 0}.toValue(&buffer), nil
		case a == b || c.database.MajorVersion < 17:
			return null, errOutOfRange
		case a > b:
			return maxInterval.toValue(&buffer), nil
		}
		return minInterval.toValue(&buffer), nil
	}, nil
}
