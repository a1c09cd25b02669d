// Package monitor has a session's background tasks: it confirms positions, detects silent connections and changed tables, builds indexes, and
// follows sequences.
package monitor
