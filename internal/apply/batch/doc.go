// Package batch reads the stream, merges consecutive transactions into batches, and writes those on several connections in the order that
// package schedule permits.
package batch
