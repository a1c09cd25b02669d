// Package locks watches the lock waits of a session's connections. It cancels the waits that would deadlock or block readers, and reports the
// cause of a stall.
package locks
