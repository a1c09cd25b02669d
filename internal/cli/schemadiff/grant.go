package schemadiff

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// compareGrants includes the implicit privileges of an owner. It omits superusers, and what the relay's role needs to read.
func (c *comparison) compareGrants() {
	existing := map[grant]bool{}
	for _, actual := range c.subscriber.grants {
		existing[actual] = true
	}
	namespaces := map[string]bool{}
	for _, expected := range c.tables {
		namespaces[expected.Namespace] = true
	}
	for name := range c.sequenceNames {
		namespaces[c.publisher.sequences[name].Namespace] = true
	}
	for _, function := range c.listNamedFunctions() {
		namespaces[function.Namespace] = c.subscriber.namespaces[function.Namespace] // its extension may be in another schema
	}
	// An UPDATE also needs SELECT and USAGE, so every privilege of a role that writes affects writes.
	isWriter := map[string]bool{}
	var missing []grant // without Privilege
	privileges := map[grant][]string{}
	for _, expected := range c.publisher.grants {
		if expected.Kind == "SEQUENCE" {
			expected.Object = c.sequenceNames[expected.Object]
		}
		if !c.isGrantCompared(expected, namespaces) {
			continue
		}
		isWriter[expected.Role] = isWriter[expected.Role] || expected.isWrite()
		if expected.isImplied(existing) {
			continue
		}
		existing[expected] = true
		key := grant{Kind: expected.Kind, Object: expected.Object, Role: expected.Role}
		if privileges[key] == nil {
			missing = append(missing, key)
		}
		privileges[key] = append(privileges[key], expected.formatPrivilege())
	}
	for _, key := range missing {
		c.requireRole(key.Role, isWriter[key.Role])
		c.addDifference(isWriter[key.Role] || key.Role == "PUBLIC" && key.Kind == "SCHEMA" && slices.Contains(slices.Collect(maps.Values(isWriter)), true),
			fmt.Sprintf("role %s lacks privileges on %s %s", key.Role, strings.ToLower(key.Kind), key.Object),
			fmt.Sprintf("GRANT %s ON %s %s TO %s", strings.Join(privileges[key], ", "), key.Kind, key.Object, key.Role))
		c.deferLastDifference(key.Kind == "TABLE" && c.publisher.tables[key.Object].HasRowSecurity && !c.subscriber.tables[key.Object].HasRowSecurity)
	}
}

// grantCalleeSchemas adds early those of the publisher's grants with which the owners of a part's functions resolve their calls.
func (c *comparison) grantCalleeSchemas(expectedTable *table, partName string) {
	isOwner, hasCallee := map[string]bool{"PUBLIC": true}, map[string]bool{}
	for _, required := range expectedTable.requirements {
		if required.User == partName {
			isOwner[required.Owner] = true
			hasCallee[required.Namespace] = hasCallee[required.Namespace] || required.isNamed && c.subscriber.namespaces[required.Namespace]
		}
	}
	if len(hasCallee) == 0 {
		return
	}
	for _, expected := range c.publisher.grants {
		if expected.Kind != "SCHEMA" || !isOwner[expected.Role] || !c.isGrantCompared(expected, hasCallee) || slices.Contains(c.subscriber.grants, expected) {
			continue
		}
		c.requireRole(expected.Role, false)
		c.addDifference(false, fmt.Sprintf("role %s cannot call the functions of schema %s", expected.Role, expected.Object),
			fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s", expected.Object, expected.Role))
	}
}

func (c *comparison) requireRole(role string, affectsWrites bool) {
	if _, exists := c.subscriber.isSuperuser[role]; !exists {
		c.subscriber.isSuperuser[role] = false
		c.addDifference(affectsWrites, "role "+role+" is missing; its login, password and memberships are not compared", "CREATE ROLE "+role)
	}
}

// compareRowSecurity precedes the grants, which would otherwise expose every row. Row security that would
// apply to the applier's role, or hide every row from a present reader, must wait for the promotion.
func (c *comparison) compareRowSecurity(expected, actual *table) {
	if expected.HasRowSecurity && !actual.HasRowSecurity {
		hidesRows := !actual.HasPolicy && slices.ContainsFunc(c.subscriber.grants, func(g grant) bool {
			return g.Kind == "TABLE" && g.Object == actual.Name && g.Role != actual.Owner && g.Role != c.subscriber.role
		})
		actual.HasRowSecurity = !hidesRows && (actual.BypassesRowSecurity || actual.IsOwned && !actual.ForcesRowSecurity)
		c.addDifference(true, "table "+actual.Name+" lacks row security, which hides every row until you add the policies", "ALTER TABLE "+actual.Name+" ENABLE ROW LEVEL SECURITY")
		c.deferLastDifference(!actual.HasRowSecurity)
	}
	if expected.HasRowSecurity && expected.ForcesRowSecurity && !actual.ForcesRowSecurity {
		c.addDifference(true, "table "+actual.Name+" exempts its owner from row security", "ALTER TABLE "+actual.Name+" FORCE ROW LEVEL SECURITY")
		// The applier may write a table with the role of a less privileged owner.
		hasOrdinaryOwner := !c.subscriber.isSuperuser[actual.Owner] && actual.Owner != c.subscriber.role && actual.Owner != "CURRENT_USER"
		c.deferLastDifference(!actual.BypassesRowSecurity || hasOrdinaryOwner)
	}
}

func (c *comparison) isGrantCompared(expected grant, namespaces map[string]bool) bool {
	_, isKnown := c.subscriber.isSuperuser[expected.Role]
	switch {
	case c.publisher.isSuperuser[expected.Role], c.subscriber.isSuperuser[expected.Role], expected.Role == c.publisher.role && !expected.isWrite(),
		!isKnown && strings.HasPrefix(expected.Role, "pg_"), expected.Privilege == "MAINTAIN" && c.subscriber.version < 17:
		return false
	case expected.Kind == "SCHEMA":
		return namespaces[expected.Object] && expected.Privilege == "USAGE"
	case expected.Kind == "SEQUENCE":
		return expected.Object != ""
	default:
		return c.isCompared(expected.Object) && (expected.Column == "" || c.publisher.tables[expected.Object].findColumn(expected.Column) != nil)
	}
}

func (g grant) isWrite() bool {
	return slices.Contains([]string{"INSERT", "UPDATE", "DELETE", "TRUNCATE"}, g.Privilege) || g.Kind == "SEQUENCE" && g.Privilege == "USAGE"
}

func (g grant) isImplied(existing map[grant]bool) bool {
	for _, role := range []string{g.Role, "PUBLIC"} {
		if existing[grant{g.Kind, g.Object, g.Column, role, g.Privilege}] || existing[grant{g.Kind, g.Object, "", role, g.Privilege}] {
			return true
		}
	}
	return false
}

func (g grant) formatPrivilege() string {
	if g.Column == "" {
		return g.Privilege
	}
	return g.Privilege + " (" + g.Column + ")"
}
