package linkcheck

import (
	"strings"
	"testing"

	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/schema"
)

func TestOnlyLinksThatTheApplierWouldFollowDiffer(t *testing.T) {
	t.Parallel()
	parentName, childName := schema.TableName{Namespace: "s", Name: "parent"}, schema.TableName{Namespace: "s", Name: "child"}
	const inherit, noInherit = `ALTER TABLE "s"."child" INHERIT "s"."parent"`, `ALTER TABLE "s"."child" NO INHERIT "s"."parent"`
	for name, test := range map[string]struct {
		isPublisherLinked, isPartiallyPublished, keepsPartitions, hasSibling, isParentCreated bool
		child                                                                                 store.InheritingTable
		expected                                                                              string
	}{
		"equal link":                 {isPublisherLinked: true, child: store.InheritingTable{ParentOIDs: []pg.OID{1}, IsCreated: true}},
		"extra link":                 {child: store.InheritingTable{ParentOIDs: []pg.OID{1}}, expected: noInherit},
		"parent outside the slice":   {child: store.InheritingTable{ParentOIDs: []pg.OID{9}}},
		"kept child":                 {keepsPartitions: true, child: store.InheritingTable{ParentOIDs: []pg.OID{1}}},
		"partially published child":  {isPartiallyPublished: true, child: store.InheritingTable{ParentOIDs: []pg.OID{1}}},
		"independent tables":         {isPublisherLinked: true},
		"created child":              {isPublisherLinked: true, child: store.InheritingTable{IsCreated: true}, expected: inherit},
		"child with linked siblings": {isPublisherLinked: true, hasSibling: true, expected: inherit},
		"created parent":             {isPublisherLinked: true, isParentCreated: true, expected: inherit},
		"separated child":            {isPublisherLinked: true, child: store.InheritingTable{IsCreated: true, WasFollowed: true}},
	} {
		target := schema.TableChange{After: &schema.SliceTable{Table: &schema.Table{Name: childName}}, IsFullyPublished: !test.isPartiallyPublished}
		if test.isPublisherLinked {
			target.Inheritance = []schema.Inheritance{{Parent: parentName, State: schema.LinkAdded}}
		}
		test.child.OID, test.child.TableName = 2, childName
		var statements []string
		for _, difference := range compareLinks([]schema.TableChange{target}, []store.InheritingTable{{OID: 1, TableName: parentName, HasChildren: test.hasSibling, IsCreated: test.isParentCreated}, test.child}, test.keepsPartitions) {
			statements = append(statements, difference.FormatSQL())
		}
		if actual := strings.Join(statements, "; "); actual != test.expected {
			t.Errorf("%s: expected %q, actual %q", name, test.expected, actual)
		}
	}
}
