package copier

import "pgfanout/internal/apply/store"

// ListBarrierStatements returns the statements that commit the changes of the staging tables. They must precede GetSwapSQL.
func (r *Result) ListBarrierStatements() []string {
	if r.policy.IsInitial {
		return store.ListBarrierStatements(initialSwapTimeout)
	}
	return store.ListBarrierStatements(swapTimeout)
}
