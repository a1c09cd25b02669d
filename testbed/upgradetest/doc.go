// Package upgradetest tests the upgrade from each earlier release, with that release's own binary.
//
// The source of a release is test data, because a checkout can lack the history. This command wrote it:
//
//	git archive --format=tar.gz -9 COMMIT go.mod go.sum cmd/pgfanout internal ':!*_test.go' ':!*/testdata/*' \
//		':!internal/testbed' ':!internal/coordinator' ':!internal/manualtest' ':!*.pgo' >testdata/pgfanout-COMMIT.tar.gz
package upgradetest
