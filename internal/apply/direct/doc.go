// Package direct applies one entry at a time on one connection: a large transaction, a schema change or a Copy entry. It also stages the rows
// of a copy beside the stream.
package direct
