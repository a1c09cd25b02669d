package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// ByteSize is a number of bytes, written as an integer or as a string such as "512GiB". As in
// postgresql.conf, kB, MB, GB and TB are powers of 1024.
type ByteSize int64

const unitPrefixes = "KMGT"

var byteSizePattern = regexp.MustCompile(`^([0-9][0-9_]*(?:\.[0-9]+)?) ?(?:B|([KMGT])I?B)?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	if match := byteSizePattern.FindStringSubmatch(strings.ToUpper(strings.TrimSpace(string(text)))); match != nil {
		number, err := strconv.ParseFloat(strings.ReplaceAll(match[1], "_", ""), 64)
		if match[2] != "" {
			number = math.Floor(math.Ldexp(number, 10*(strings.Index(unitPrefixes, match[2])+1)))
		}
		if err == nil && number < 1<<62 && number == math.Floor(number) {
			*s = ByteSize(number)
			return nil
		}
	}
	return fmt.Errorf(`invalid size %q: write a number and one of the units B, KiB, MiB, GiB and TiB, such as "512GiB"`, text)
}

// String formats the size with the largest unit that keeps the number at or above 1.
func (s ByteSize) String() string {
	number := float64(s)
	unit := "B"
	for _, prefix := range unitPrefixes {
		if math.Abs(number) < 1024 {
			break
		}
		number = number / 1024
		unit = string(prefix) + "iB"
	}
	return strings.TrimSuffix(strconv.FormatFloat(number, 'f', 1, 64), ".0") + unit
}
