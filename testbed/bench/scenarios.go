package bench

import (
	"context"
	"time"
)

// The groups of scenarios.
const (
	peakGroup     = "peak"
	targetGroup   = "targets"
	relayGroup    = "relay"
	behindGroup   = "behind"
	workloadGroup = "workloads"
	extendedGroup = "extended"
)

// DefaultGroups holds the groups that measure the product's targets.
var DefaultGroups = []string{peakGroup, targetGroup, relayGroup, behindGroup}

// defaultCoreCounts holds the groups whose targets are stated for a number of cores. The others use all cores.
var defaultCoreCounts = map[string]int{peakGroup: 8, relayGroup: 8, behindGroup: 8}

type scenario struct {
	name, group, description string
	run                      func(context.Context, *runner) error
}

var (
	analytics      = layout{workloadName: "freight", subscriberCount: 1}
	slowAnalytics  = layout{workloadName: "freight", subscriberCount: 1, serverProfile: serverProfile{flushDelay: time.Millisecond}}
	allSubscribers = layout{workloadName: "freight", subscriberCount: subscriberServerCount}
)

func newCatchUpScenario(name, group string, c catchUp) scenario {
	return scenario{name, group, c.title, c.run}
}

func newWorkloadScenario(name, description string, transactionCount int64) scenario {
	return newCatchUpScenario(name, workloadGroup, catchUp{
		layout: layout{workloadName: name, subscriberCount: 1}, title: "Catch-up, " + name + ": " + description,
		transactionCount: transactionCount, targetRatio: 1,
	})
}

var fixedScenarios = []scenario{
	{"in-doubt", peakGroup, inDoubtTitle, runInDoubt},

	newCatchUpScenario("catchup-0", targetGroup, catchUp{
		layout: analytics, title: "Catch-up, analytics alone, no two-phase", transactionCount: 1_500_000, targetRatio: 10,
	}),
	newCatchUpScenario("catchup-1", targetGroup, catchUp{
		layout: analytics, title: "Catch-up, analytics alone, 1% two-phase", transactionCount: 1_500_000, twoPhaseShare: 0.01, targetRatio: 6,
		isDecodeMeasured: true,
	}),
	newCatchUpScenario("catchup-5", targetGroup, catchUp{
		layout: analytics, title: "Catch-up, analytics alone, 5% two-phase", transactionCount: 600_000, twoPhaseShare: 0.05, targetRatio: 2.8,
	}),
	newCatchUpScenario("catchup-30", targetGroup, catchUp{
		layout: analytics, title: "Catch-up, analytics alone, 30% two-phase", transactionCount: 150_000, twoPhaseShare: 0.3, targetRatio: 1.6,
	}),
	newCatchUpScenario("fanout-1", targetGroup, catchUp{
		layout: allSubscribers, title: "Catch-up, all 14 at once, 1% two-phase", transactionCount: 600_000, twoPhaseShare: 0.01, targetRatio: 5,
	}),
	newCatchUpScenario("fanout-5", targetGroup, catchUp{
		layout: allSubscribers, title: "Catch-up, all 14 at once, 5% two-phase", transactionCount: 300_000, twoPhaseShare: 0.05, targetRatio: 1,
	}),
	newCatchUpScenario("slow-flush-1", targetGroup, catchUp{
		layout: slowAnalytics, title: "Catch-up, 1 ms added to each flush, 1% two-phase", transactionCount: 400_000, twoPhaseShare: 0.01, targetRatio: 4.2,
	}),
	newCatchUpScenario("slow-flush-5", targetGroup, catchUp{
		layout: slowAnalytics, title: "Catch-up, 1 ms added to each flush, 5% two-phase", transactionCount: 150_000, twoPhaseShare: 0.05, targetRatio: 1,
	}),
	{"lag-light", targetGroup, "Lag of analytics alone at 2,000 txn/s", newLightLoadScenario(analytics)},
	{"lag-light-14", targetGroup, "Lag of 14 subscribers at 2,000 txn/s", newLightLoadScenario(allSubscribers)},
	{"lag", targetGroup, "Lag and publisher CPU with 14 subscribers at peak load", runLag},
	{"lag-open", targetGroup, "Lag with open transactions and delayed verdicts", runLagWithOpenTransactions},
	{"restart", targetGroup, "Lag after SIGKILL of the relay, and of the appliers, at peak load", runRestart},
	newCatchUpScenario("large", targetGroup, catchUp{
		layout: analytics, title: "Catch-up, one transaction larger than the memory limits", largeCount: 1, largeRowCount: 2_500_000,
	}),

	newIngestionScenario("ingest-copy", copyLoad),
	newIngestionScenario("ingest-numeric", numericLoad),
	newIngestionScenario("ingest-jsonb", jsonbLoad),
	newIngestionScenario("ingest-toast", toastLoad),
	{"unpublished-load", relayGroup, unpublishedLoadTitle, runUnpublishedLoad},

	newLargeWriteScenario("behind-insert", largeWrite{title: "an INSERT of 2 GB", sessionCount: 1}),
	newLargeWriteScenario("behind-inserts", largeWrite{title: "two concurrent INSERTs of 1 GB", sessionCount: 2}),
	newLargeWriteScenario("behind-update", largeWrite{title: "an UPDATE of 2 GB", sessionCount: 1, isUpdate: true}),
	newLargeWriteScenario("behind-prepare", largeWrite{title: "a prepared INSERT of 2 GB", sessionCount: 1, isPrepared: true}),

	newWorkloadScenario("pgbench", "TPC-B-like, hot branches", 400_000),
	newWorkloadScenario("documents", "wide rows, jsonb and TOAST", 200_000),
	newWorkloadScenario("events", "partitions, uuid keys, unique indexes", 300_000),
	newWorkloadScenario("queue", "insert, claim and delete", 800_000),
	newCatchUpScenario("pgbench-two-phase", workloadGroup, catchUp{
		layout: layout{workloadName: "pgbench", subscriberCount: 1}, title: "Catch-up, pgbench: 10% two-phase, on the hot rows",
		transactionCount: 100_000, twoPhaseShare: 0.1, targetRatio: 1,
	}),

	newCatchUpScenario("under-load", extendedGroup, catchUp{
		layout: analytics, title: "Catch-up while half the peak load continues, 1% two-phase", transactionCount: 1_000_000, twoPhaseShare: 0.01,
		startCondition: startHalfPeakLoad, targetRatio: 1,
	}),
	{"cold-data", extendedGroup, coldDataTitle, runColdData},
	newCatchUpScenario("mixed-sizes", extendedGroup, catchUp{
		layout: analytics, title: "Catch-up, 10 large transactions among small ones, 1% two-phase", transactionCount: 600_000, twoPhaseShare: 0.01,
		largeCount: 10, largeRowCount: 100_000, targetRatio: 1,
	}),
	newCatchUpScenario("remote-relay", extendedGroup, catchUp{
		layout: layout{workloadName: "freight", subscriberCount: 1, sourceRoundTripTime: 50 * time.Millisecond},
		title:  "Catch-up, 50 ms to the relay or publisher, 1% two-phase", transactionCount: 1_000_000, twoPhaseShare: 0.01, targetRatio: 1,
	}),
	newCatchUpScenario("remote-database", extendedGroup, catchUp{
		layout: layout{workloadName: "freight", subscriberCount: 1, databaseRoundTripTime: 2 * time.Millisecond},
		title:  "Catch-up, 2 ms from the applier to its database, 1% two-phase", transactionCount: 600_000, twoPhaseShare: 0.01, targetRatio: 1,
	}),
	newCatchUpScenario("two-phase-off", extendedGroup, catchUp{
		layout: layout{workloadName: "freight", subscriberCount: 1, isTwoPhaseOff: true},
		title:  "Catch-up, two_phase = false, 5% two-phase", transactionCount: 1_000_000, twoPhaseShare: 0.05, targetRatio: 1,
	}),
	{"copy", extendedGroup, "Initial copy", runCopy},
	{"copy-large", extendedGroup, largeTableCopy.title, largeTableCopy.run},
	{"copy-uneven", extendedGroup, unevenCopy.title, unevenCopy.run},
	{"copy-related", extendedGroup, relatedCopy.title, relatedCopy.run},
	newCopyPauseScenario("copy-added", "Pause of other tables by an added table, and by resync --table"),
	newCopyPauseScenario("copy-widened", "Pause of other tables by a widened row filter"),
	newCopyPauseScenario("copy-regions", "Pause of other tables by an added region and by removed ones"),
	{"slots-14", extendedGroup, "Relay and publisher cost of 14 slots", newSlotScenario(14)},
	{"slots-100", extendedGroup, "Relay and publisher cost of 100 slots", newSlotScenario(100)},
	{"sweep", extendedGroup, "Lag against load, with a plot", runSweep},
}
