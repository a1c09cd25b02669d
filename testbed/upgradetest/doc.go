// Package upgradetest tests the upgrade from release 0.1.0, with that release's own binary.
//
// The source of the release is test data, because a checkout can lack the history. This command wrote it:
//
//	git archive --format=tar.gz -9 199f98b go.mod go.sum cmd/pgfanout internal ':!*_test.go' ':!*/testdata/*' \
//		':!internal/testbed' ':!internal/coordinator' ':!internal/manualtest' >testdata/pgfanout-0.1.0.tar.gz
package upgradetest
