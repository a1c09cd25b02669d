// Package linkcheck compares the inheritance among a subscriber's replicated tables with the publisher's.
//
// Release 0.2.0 logged no inheritance, so a subscriber that has had it can lack an INHERIT or a NO INHERIT, and later
// releases have kept that state. Its catalog then equals that of a hierarchy which its owner has arranged, so only an
// operator can decide. The applier compares once after the upgrade, and `check` does beforehand.
package linkcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/config"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// Difference is a link that only one of the two servers has.
type Difference struct {
	Child, Parent schema.TableName
	IsMissing     bool // only the publisher has it
}

func (d Difference) String() string { return fmt.Sprintf("table %s %s", d.Child, d.describeLink()) }

func (d Difference) describeLink() string {
	if d.IsMissing {
		return fmt.Sprintf("inherits from %s only on the publisher", d.Parent)
	}
	return fmt.Sprintf("inherits from %s only on the subscriber", d.Parent)
}

// FormatSQL returns the statement that gives the subscriber the publisher's link.
func (d Difference) FormatSQL() string {
	action := " NO INHERIT "
	if d.IsMissing {
		action = " INHERIT "
	}
	return "ALTER TABLE " + d.Child.Quote() + action + d.Parent.Quote()
}

// ListDifferences returns the differences that the applier would have removed if it had seen them arise.
// targets are results of publication.DescribeLinks.
func ListDifferences(ctx context.Context, subscriberStore *store.Store, subscription *config.Subscription, targets []schema.TableChange) ([]Difference, error) {
	names := make([]schema.TableName, len(targets))
	for index, target := range targets {
		names[index] = target.After.Table.Name
	}
	tables, err := subscriberStore.ListInheritingTables(ctx, names)
	return compareLinks(targets, tables, subscription.KeepsPartitions()), err
}

// compareLinks returns the extra links first, because a missing one can be the reverse of one of those.
func compareLinks(targets []schema.TableChange, tables []store.InheritingTable, keepsPartitions bool) []Difference {
	byName, byOID := map[schema.TableName]*store.InheritingTable{}, map[pg.OID]*store.InheritingTable{}
	for index := range tables {
		byName[tables[index].TableName], byOID[tables[index].OID] = &tables[index], &tables[index]
	}
	var extra, missing []Difference
	for _, target := range targets {
		child := byName[target.After.Table.Name]
		if child == nil {
			continue
		}
		for _, oid := range child.ParentOIDs {
			if parent := byOID[oid]; parent != nil && !keepsPartitions && target.IsFullyPublished &&
				!slices.ContainsFunc(target.Inheritance, func(link schema.Inheritance) bool { return link.Parent == parent.TableName }) {
				extra = append(extra, Difference{Child: child.TableName, Parent: parent.TableName})
			}
		}
		// Provided tables without any link are independent ones, and only an operator separates a child that was followed.
		// --create-tables does not link a child that lacks a column of its parent.
		for _, link := range target.Inheritance {
			if parent := byName[link.Parent]; parent != nil && link.State == schema.LinkAdded &&
				(child.IsCreated || parent.IsCreated || parent.HasChildren) && !child.WasFollowed && !slices.Contains(child.ParentOIDs, parent.OID) {
				missing = append(missing, Difference{Child: child.TableName, Parent: parent.TableName, IsMissing: true})
			}
		}
	}
	return append(extra, missing...)
}

// FormatKeepSQL returns the statement that accepts all differences.
func FormatKeepSQL(subscriptionName string) string {
	return "SELECT pgfanout.keep_inheritance(" + pg.QuoteLiteral(subscriptionName) + ")"
}

// NewError returns the stop for at least one difference. Its repair SQL follows the publisher.
func NewError(subscriptionName string, differences []Difference) *failure.Error {
	description := "it " + differences[0].describeLink()
	if len(differences) > 1 {
		description += fmt.Sprintf(", and %d more links differ", len(differences)-1)
	}
	statements := make([]string, len(differences))
	for index, difference := range differences {
		statements[index] = difference.FormatSQL()
	}
	return failure.New(failure.CodeSubscriberSchema, "%s; an earlier release may have missed that DDL, so a query of the parent can return other rows than on the publisher; "+
		"if the subscriber's hierarchy is deliberate, run `%s` there instead of the repair SQL", description, FormatKeepSQL(subscriptionName)).
		WithTable(differences[0].Child).WithRepairSQL(strings.Join(statements, "; "))
}
