// Package pg defines PostgreSQL's identifiers and positions as distinct types, and quotes SQL text.
package pg

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// LSN is a byte position in the publisher's WAL.
type LSN uint64

// XID is a 32-bit transaction identifier. It wraps around; compare with Precedes.
type XID uint32

// OID is an object identifier.
type OID uint32

// TimelineID identifies one branch of a cluster's WAL history.
type TimelineID uint32

// OriginID is pg_replication_origin.roident, or 0 for no origin.
type OriginID uint16

// DoNotReplicateID is the origin that extensions set to hide changes. It has no name.
const DoNotReplicateID OriginID = 0xFFFF

// FirstNormalXID is the lowest XID that a transaction can have.
const FirstNormalXID XID = 3

// SystemID is the system identifier that a cluster shares with its physical standbys.
type SystemID uint64

// Timestamp counts microseconds since 2000-01-01 00:00:00 UTC.
type Timestamp int64

// FirstNormalOID is the lowest OID of an object that initdb did not create.
const FirstNormalOID OID = 16384

// TypeModifierOffset is VARHDRSZ, which the type modifiers of numeric, varchar and character include.
const TypeModifierOffset = 4

// epochMicroseconds is 2000-01-01 00:00:00 UTC in Unix microseconds.
const epochMicroseconds = 946684800 * 1000000

// ParseLSN parses the form 16/B374D848.
func ParseLSN(text string) (LSN, error) {
	highText, lowText, _ := strings.Cut(text, "/")
	high, highErr := strconv.ParseUint(highText, 16, 32)
	low, lowErr := strconv.ParseUint(lowText, 16, 32)
	if highErr != nil || lowErr != nil {
		return 0, fmt.Errorf("invalid LSN %q: expected the form 16/B374D848", text)
	}
	return LSN(high<<32 | low), nil
}

func (lsn LSN) String() string { return fmt.Sprintf("%X/%X", uint32(lsn>>32), uint32(lsn)) }

// MarshalText implements encoding.TextMarshaler.
func (lsn LSN) MarshalText() ([]byte, error) { return []byte(lsn.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (lsn *LSN) UnmarshalText(text []byte) (err error) {
	*lsn, err = ParseLSN(string(text))
	return err
}

// Precedes reports whether xid is older than other, modulo 2^32.
func (xid XID) Precedes(other XID) bool { return int32(xid-other) < 0 }

// NewTimestamp converts a time to a Timestamp.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixMicro() - epochMicroseconds) }

// ToTime converts the timestamp to a time.
func (t Timestamp) ToTime() time.Time { return time.UnixMicro(int64(t) + epochMicroseconds) }

// QuoteIdentifier quotes the parts of a name and joins them with dots. Bytes pass through
// unchanged, so the name may be in any server encoding.
func QuoteIdentifier(parts ...string) string {
	quoted := make([]string, len(parts))
	for index, part := range parts {
		quoted[index] = `"` + strings.ReplaceAll(part, `"`, `""`) + `"`
	}
	return strings.Join(quoted, ".")
}

var literalEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// QuoteLiteral quotes a string constant, for any value of standard_conforming_strings.
func QuoteLiteral(text string) string { return "E'" + literalEscaper.Replace(text) + "'" }

// The major versions whose catalogs and WAL pgfanout can read.
const (
	MinMajorVersion = 15
	MaxMajorVersion = 19
)

// The delimiters of the binary COPY format.
const (
	// CopyHeader is the signature, the flags and the extension length.
	CopyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	// CopyTrailer is a column count of -1.
	CopyTrailer = "\xff\xff"
)
