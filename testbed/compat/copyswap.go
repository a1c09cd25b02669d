package compat

import (
	"context"
	"errors"

	"pgfanout/testbed/firstcopy"
	"pgfanout/testbed/topology"
)

// copyWithSwap runs a first copy of the tables of package firstcopy, during which it writes, prepares transactions, runs DDL and kills processes.
func (r *copyRound) copyWithSwap(ctx context.Context) {
	tables := firstcopy.Tables(r.replacer.Replace("$name_swapped"))
	publisher, applier := r.top.Publisher, r.subscriber.Applier
	r.executeSQL(ctx, publisher, tables.GetPublisherSQL())
	r.executeSQL(ctx, r.subscriber.Database, tables.GetSubscriberSQL())
	var definition firstcopy.Definition
	var logSize int
	r.runStep("-- configure "+string(tables), func() (err error) {
		applier.Kill()
		r.top.Relays[0].Kill()
		logSize = len(applier.ReadLog())
		r.subscriber.Publications, r.subscriber.Keys = []string{string(tables)}, topology.Keys{"max_copy_connections": 2}
		definition, err = tables.ReadDefinition(ctx, r.subscriber.Database)
		return errors.Join(err, r.top.WriteConfig(), r.top.Relays[0].Start(), r.requestResync(ctx), applier.Start())
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopReaders := tables.StartReaders(ctx, r.subscriber.GetDSN())
	isPrepared := drawPercent(r.random, 50)
	if isPrepared {
		r.executeSQL(ctx, publisher, "BEGIN; "+tables.GetWriteSQL(1)+"; PREPARE TRANSACTION 'swapped'")
	}
	// The faults are spread over the steps of the copy.
	for _, message := range firstcopy.StepMessages {
		r.runStep("-- wait for: "+message, func() error {
			return topology.WaitUntil(ctx, func(context.Context) error { return firstcopy.RequireMessage(applier.ReadLog()[logSize:], message) })
		})
		r.executeSQL(ctx, publisher, tables.GetWriteSQL(2+r.random.IntN(firstcopy.RowCount-1)))
		switch r.random.IntN(8) {
		case 0:
			r.runStep("-- kill the applier", func() error { applier.Kill(); return applier.Start() })
		case 1:
			r.runStep("-- kill the relay", func() error { r.top.Relays[0].Kill(); return r.top.Relays[0].Start() })
		case 2:
			r.runStep("-- kill the subscriber", func() error { r.subscriber.Server.Kill(); return r.subscriber.Server.Start(ctx) })
		case 3:
			if !isPrepared {
				r.executeSQL(ctx, publisher, tables.FormatSQL(chooseItem(r.random, "CLUSTER $name.account USING account_pkey", "ALTER TABLE $name.booking SET (fillfactor = 90)")))
			}
		}
	}
	if isPrepared {
		r.runStep("-- wait for the copy", func() error { return r.top.WaitUntilApplied(ctx) })
		r.executeSQL(ctx, publisher, chooseItem(r.random, "COMMIT", "ROLLBACK")+" PREPARED 'swapped'")
	}
	r.runStep("-- comparison", func() error {
		if err := r.compareSubscriber(ctx, false); err != nil {
			return err
		}
		isSwapped, err := tables.CompareDefinition(ctx, r.subscriber.Database, definition)
		if isSwapped {
			r.statistics.SwapCount.Add(1)
		}
		return errors.Join(err, stopReaders())
	})
}
