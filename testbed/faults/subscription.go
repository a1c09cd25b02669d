package faults

import (
	"pgfanout/testbed/history"
	"pgfanout/testbed/topology"
)

// paymentPublication is the freight publication with all rows.
const paymentPublication = "analytics"

// The indexes of the subscribers.
const (
	everythingIndex = iota
	region1Index
	region2Index
	columnsIndex
)

// subscription is a subscriber with the keys of its configuration.
type subscription struct {
	history.Subscriber
	keys topology.Keys
}

func listSubscriptions(options Options) []subscription {
	subscriptions := []subscription{
		everythingIndex: {Subscriber: history.Subscriber{Name: "everything", Publication: history.PublicationAll, IsTwoPhase: true, HasPayments: true}},
		region1Index:    {Subscriber: history.Subscriber{Name: "region_1", Publication: history.PublicationRegion1, IsTwoPhase: true}},
		region2Index:    {Subscriber: history.Subscriber{Name: "region_2", Publication: history.PublicationRegion2, IsTwoPhase: true}},
		// An adoption must find prepared transactions.
		columnsIndex: {Subscriber: history.Subscriber{Name: "columns", Publication: history.PublicationColumns, IsTwoPhase: options.HasAdoption}},
	}
	for index := range subscriptions {
		subscriptions[index].keys = topology.Keys{"two_phase": subscriptions[index].IsTwoPhase}
	}
	subscriptions[region2Index].keys["max_connections"] = 2
	if !options.hasFeature(FeatureOptions) {
		return subscriptions
	}
	subscriptions[region1Index].keys["schema_changes"] = "all"
	subscriptions[columnsIndex].keys["schema_changes"] = "none"
	subscriptions[columnsIndex].keys["busy_wait"] = false
	subscriptions[region2Index].keys["max_copy_rate"] = "8MiB"
	if options.Seed%2 == 0 {
		subscriptions[region2Index].KeepsPartitions = true
		subscriptions[region2Index].keys["removed_partitions"] = "keep"
	}
	if index := options.Seed % 3; index != everythingIndex {
		subscriptions[index].IsCoalescing = true
		subscriptions[index].keys["coalesce_resolved_prepares"] = true
	}
	return subscriptions
}

func (s subscription) listPublications() []string {
	if s.HasPayments {
		return []string{s.Publication, paymentPublication}
	}
	return []string{s.Publication}
}
