package coordinator

import (
	"errors"
	"fmt"
	"regexp"
	"time"
)

// Options configures Run. Start from NewOptions.
type Options struct {
	Name          string // the prefix of all GIDs; unique among the coordinators of a participant
	PublisherDSN  string // a database with the seeded freight schema
	LedgerDSN     string
	DataDirectory string // holds the decision log
	HistoryPath   string // if not empty, a file to which an Event is appended for each request and reply

	Rate        float64 // payments started each second; 0 starts none
	Count       int     // Run returns after this many payments have ended; 0 means no limit
	Concurrency int     // payments that prepare at once; each participant gets twice as many connections
	MaxInDoubt  int     // payments that have started and not ended
	AbortShare  float64 // the probability that the verdict on a prepared payment is rollback
	Seed        uint64
	// A verdict is decided VerdictDelay plus a uniform share of VerdictDelayJitter after the last PREPARE.
	VerdictDelay, VerdictDelayJitter time.Duration
	// A payment locks one order until its verdict. That order is uniformly MinOrderAge to
	// MaxOrderAge orders older than the newest, or is the next that is not locked.
	MinOrderAge, MaxOrderAge int64

	IsRecoveryOnly bool // return as soon as the transactions of earlier runs are resolved
}

// NewOptions returns the defaults.
func NewOptions() Options {
	return Options{
		Name: "payments", Rate: 100, Concurrency: 4, MaxInDoubt: 1000, AbortShare: 0.1, Seed: 1,
		MinOrderAge: 200, MaxOrderAge: 100_000,
	}
}

// validName keeps application_name within the server's 63 bytes.
var validName = regexp.MustCompile(`^[a-z0-9_]{1,30}$`)

func (o *Options) checkValues() error {
	var errs []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	require(validName.MatchString(o.Name), "--name is %q: expected 1 to 30 characters of a-z, 0-9 and _", o.Name)
	require(o.PublisherDSN != "" && o.LedgerDSN != "" && o.DataDirectory != "", "--publisher, --ledger and --data-directory are required")
	require(o.Rate >= 0, "--rate is %v: expected at least 0", o.Rate)
	require(o.Count == 0 || o.Count > 0 && o.Rate > 0, "--count is %d: expected 0, or a positive number with a positive --rate", o.Count)
	require(o.Concurrency >= 1 && o.Concurrency <= 1000, "--concurrency is %d: expected 1 to 1000", o.Concurrency)
	require(o.MaxInDoubt >= 1, "--max-in-doubt is %d: expected at least 1", o.MaxInDoubt)
	require(o.AbortShare >= 0 && o.AbortShare <= 1, "--abort-share is %v: expected 0 to 1", o.AbortShare)
	require(o.VerdictDelay >= 0 && o.VerdictDelayJitter >= 0,
		"--verdict-delay is %v and --verdict-delay-jitter is %v: expected at least 0s", o.VerdictDelay, o.VerdictDelayJitter)
	require(o.MinOrderAge >= 0 && o.MinOrderAge <= o.MaxOrderAge,
		"--min-order-age is %d: expected 0 to --max-order-age, which is %d", o.MinOrderAge, o.MaxOrderAge)
	return errors.Join(errs...)
}
