package schedule

// CommitIndex is a position in the subscriber's commit order. Each batch has two: that of its commit, and that
// of the last verdict after it. Index 0 is always complete.
type CommitIndex uint64

// GetCommitIndex returns the index at which the batch with the given sequence number commits.
func GetCommitIndex(sequence int64) CommitIndex { return CommitIndex(2 * sequence) }

// GetVerdictIndex returns the index at which that batch and the verdicts after it, if any, are complete.
func GetVerdictIndex(sequence int64) CommitIndex { return CommitIndex(2*sequence + 1) }

// GetSequence returns the sequence number of the index's batch.
func (i CommitIndex) GetSequence() int64 { return int64(i / 2) }

// IsVerdict reports whether the index is that of a verdict.
func (i CommitIndex) IsVerdict() bool { return i%2 == 1 }

// Dependency counts the operations of a transaction that may run once Index is complete.
type Dependency struct {
	Index          CommitIndex
	OperationCount int
}
