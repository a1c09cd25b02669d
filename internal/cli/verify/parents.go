package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/format/schema"
)

// A parent stores no rows, so it has the publisher's if the same tables are below it.

// parentRecheckCount is the number of further comparisons in which a misattached partition must recur. The subscriber may
// already have DDL that is later than a session's state.
const parentRecheckCount = 2

// reportParents calls report for each parent that has misattached partitions.
func (s *session) reportParents(ctx context.Context, report func(*Result) error) error {
	notes, err := s.compareParents(ctx)
	for count := 0; count < parentRecheckCount && len(notes) > 0 && err == nil; count++ {
		err = recheckParents(ctx, s.Options, notes)
	}
	for _, parent := range slices.Sorted(maps.Keys(notes)) {
		if err == nil {
			err = report(&Result{
				Subscription: s.Subscription.Name, Table: s.publisher.DecodeText(parent), Differences: []Difference{},
				MisattachedCount: int64(len(notes[parent])), Note: s.publisher.DecodeText(strings.Join(notes[parent], "; ")),
			})
		}
	}
	return err
}

// recheckParents deletes the notes that a new session does not repeat.
func recheckParents(ctx context.Context, options Options, notes map[string][]string) error {
	subscriber, err := sqlconn.ConnectSubscriber(ctx, options.Subscription, "", nil)
	if err != nil {
		return err
	}
	s, err := openSession(ctx, options, subscriber)
	if err != nil {
		return err
	}
	defer s.close()
	if err = s.waitForSubscriber(ctx); err != nil {
		return err
	}
	repeated, err := s.compareParents(ctx)
	for parent := range notes {
		if notes[parent] = slices.DeleteFunc(notes[parent], func(note string) bool { return !slices.Contains(repeated[parent], note) }); len(notes[parent]) == 0 {
			delete(notes, parent)
		}
	}
	return err
}

// compareParents describes the misattached partitions of each published parent, with their remedies.
func (s *session) compareParents(ctx context.Context) (map[string][]string, error) {
	targets, err := s.publisher.ResolveTargets(s.Subscription)
	if err != nil {
		return nil, err
	}
	parents, err := s.publisher.DescribeParents(s.Subscription, targets)
	if err != nil {
		return nil, err
	}
	partitions := map[pg.OID][]schema.Partition{}
	for _, parent := range parents {
		partitions[parent.GetTableOID()] = parent.Partitions
	}
	notes := map[string][]string{}
	for _, parent := range slices.DeleteFunc(parents, func(parent schema.TableChange) bool { return !parent.Parent.IsPublished }) {
		name := parent.After.Table.Name
		misattached, err := s.storeID.ListMisattachedTables(ctx, s.subscriber, name, listTargetsBelow(partitions, parent.GetTableOID()))
		if err != nil {
			return nil, err
		}
		for _, table := range misattached {
			if table.DetachSQL == "" {
				notes[name.String()] = append(notes[name.String()], fmt.Sprintf("it lacks the rows of %s: attach that with the SQL of `pgfanout verify --schema`", table.QuotedName))
			} else if !s.Subscription.KeepsPartitions() {
				notes[name.String()] = append(notes[name.String()], fmt.Sprintf("only the subscriber's has the rows of %s: run %s", table.QuotedName, table.DetachSQL))
			}
		}
	}
	return notes, nil
}

// listTargetsBelow takes the partitions of each parent.
func listTargetsBelow(partitions map[pg.OID][]schema.Partition, parent pg.OID) (names []schema.TableName) {
	for _, partition := range partitions[parent] {
		if _, isParent := partitions[partition.OID]; isParent {
			names = append(names, listTargetsBelow(partitions, partition.OID)...)
		} else {
			names = append(names, partition.Name)
		}
	}
	return names
}
