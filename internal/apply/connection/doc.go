// Package connection opens a session's connections to the subscriber, runs its goroutines, and records their activity.
package connection
