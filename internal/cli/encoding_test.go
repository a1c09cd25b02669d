package cli_test

import (
	"testing"

	"pgfanout/testbed/pgserver"
	"pgfanout/testbed/topology"
)

func TestCheckNamesTheRemedyForEncodingsWithoutConversion(t *testing.T) {
	t.Parallel()
	options := newOptions(itemSchema)
	options.PublisherOptions = pgserver.Options{InitdbArguments: []string{"--encoding=EUC_TW"}}
	options.SubscriberOptions = pgserver.Options{InitdbArguments: []string{"--encoding=LATIN1"}}
	requireCommand(t, topology.CreateForTest(t, options), "check", 7, "create the subscriber's database in UTF8 or EUC_TW")
}
