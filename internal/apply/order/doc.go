// Package order decides what an applier does with each entry of its stream, and what it stores about it. It has no
// I/O, goroutine or clock: a Sequencer acts through the interfaces of effects.go, and the process or the subscriber
// may crash between any two of their calls. The package's simulation runs this code against a model of both.
//
// A Sequencer lasts for one session:
//
//	recovery.go   Recover reads the stored state, and completes what the previous session left unfinished.
//	sequencer.go  Run routes each entry: into a batch (batch.go), alone (alone.go) or to its verdict (deferred.go).
//	conflict.go   An error ends the session. Memory tells the next one what to do differently.
//
// Only a failed stream can be replaced within a session (continuation.go).
//
// Every prepared transaction is one row of a preparedTable (table.go), from which the stored records (state.go) are
// derived. Package schedule orders the submitted batches on the subscriber. docs/commit-protocol.md has examples.
package order
