package target

import (
	"slices"
	"strings"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
)

// This file decides which role runs a table's statements.
//
// The controlling roles of a table own the table, a partition, an ancestor or a type that it uses, and lack the privileges of the
// applier's role. Each can add code at any time: CREATE STATISTICS, ALTER DOMAIN and CREATE CAST wait for no lock that a write holds. So
// neither a search for code nor a guard proves a statement harmless: a table with a controlling role has an executor, or is refused.

// executorRole is the role that runs a table's statements.
type executorRole int

const (
	roleApplier     executorRole = iota // without an executor
	roleOwner                           // of the table
	roleConfinement                     // see confinementrole.go
)

// tableAccess is what a statement needs of its role.
type tableAccess int

const (
	accessRows       tableAccess = iota // the privileges to read and write all rows
	accessDefinition                    // the ownership of the table
)

// addControllingRoles moves them out of d.ownerCode. A staging table has none, because it receives no object that can get code.
func (d *definition) addControllingRoles(name schema.TableName) {
	roles := []string{d.relation.UnprivilegedOwner}
	d.ownerCode = slices.DeleteFunc(d.ownerCode, func(row ownerCodeRow) bool {
		if row.ObjectKind == kindControllingRole && name.Namespace != "pgfanout" {
			roles = append(roles, row.OtherOwner)
		}
		return row.ObjectKind == kindControllingRole
	})
	slices.Sort(roles)
	d.controllingRoles = slices.DeleteFunc(slices.Compact(roles), func(role string) bool { return role == "" })
}

// hasOwnerAccess reports whether the table has a less privileged owner whose privileges suffice for the applier's statements.
func (d *definition) hasOwnerAccess(access tableAccess) bool {
	r := &d.relation
	return r.UnprivilegedOwner != "" && r.IsWritableByOwner && !slices.ContainsFunc(d.columns, func(row columnRow) bool { return !row.CanOwnerNameType }) &&
		(access == accessDefinition || !r.HasRowSecurityForOwner && r.CanOwnerUseSequences)
}

// chooseExecutorRole returns the role for statements that call code. The functions of a less privileged owner need its privileges.
func (d *definition) chooseExecutorRole(code []ownerCodeRow, access tableAccess) executorRole {
	r := &d.relation
	switch {
	case r.UnprivilegedOwner != "" && len(listFunctions(code)) > 0:
		return roleOwner
	case d.hasOwnerAccess(access) && r.AssumableOwner != "" && (access == accessRows || r.CanCreateExecutor):
		return roleOwner
	case len(d.controllingRoles) > 0 && access == accessRows:
		return roleConfinement
	default:
		return roleApplier
	}
}

func listFunctions(code []ownerCodeRow) []ownerCodeRow {
	return slices.DeleteFunc(slices.Clone(code), isUnqualifiedOperator)
}

// confine gives the table the executor of chooseExecutorRole, or refuses it.
func (t tableBuilder) confine(code []ownerCodeRow, access tableAccess) error {
	d := t.definition
	t.hasCode = t.hasCode || len(code) > 0
	functions, role := listFunctions(code), d.chooseExecutorRole(code, access)
	if err := t.refuseOtherOwners(functions); err != nil || role == roleApplier {
		return err
	}
	if err := t.requireExecutorPrivileges(role, functions); err != nil || !d.isInstalled() && len(functions) == 0 {
		return err
	}
	t.executorRole = role
	t.executor = new(d.executors[role])
	t.executor.hasCode = t.hasCode
	if len(functions) > 0 && role == roleOwner && (access == accessRows || !d.hasOwnerAccess(access)) {
		t.preventMerging()
		return t.chooseRole(d)
	}
	t.ownerRole = pg.QuoteIdentifier(d.relation.AssumableOwner)
	if role == roleConfinement {
		t.ownerRole = pg.QuoteIdentifier(d.confinementRole.Name)
	}
	return nil
}

// requireExecutorPrivileges fails unless the applier's role can create the executor of role.
func (t tableBuilder) requireExecutorPrivileges(role executorRole, functions []ownerCodeRow) error {
	d := t.definition
	r := &d.relation
	applier := pg.QuoteIdentifier(r.Role)
	ownerGrant := "GRANT " + pg.QuoteIdentifier(r.UnprivilegedOwner) + " TO " + applier
	var refusal *failure.Error
	switch isRoleMissing := role == roleConfinement && d.confinementRole.OperatorSQL != ""; {
	case role == roleOwner && r.AssumableOwner == "":
		refusal = failure.New(failure.CodeSubscriberPrivilege, "writing it calls the function %s, which must run as the table's owner %s, but the subscriber's role cannot SET ROLE to that",
			functions[0].FunctionName, r.UnprivilegedOwner).WithRepairSQL(ownerGrant)
	case isRoleMissing && d.hasOwnerAccess(accessRows):
		refusal = failure.New(failure.CodeSubscriberPrivilege, "it must be written as its owner %s, who can add functions to it, but the subscriber's role cannot SET ROLE to that",
			r.UnprivilegedOwner).WithRepairSQL(ownerGrant)
	case isRoleMissing:
		refusal = failure.New(failure.CodeSubscriberPrivilege, "it must be written as the confinement role %s, because %s can add functions to it, "+
			"but the subscriber's role cannot set up that role", d.confinementRole.Name, strings.Join(d.controllingRoles, " and ")).WithRepairSQL(d.confinementRole.OperatorSQL)
	case !r.CanCreateExecutor && d.executors[role].oid == 0:
		refusal = failure.New(failure.CodeSubscriberPrivilege, "the subscriber's role cannot create the function that executes its statements as a less privileged role").
			WithRepairSQL("GRANT ALL ON SCHEMA pgfanout TO " + applier + " WITH GRANT OPTION")
	default:
		return nil
	}
	return refusal.WithTable(t.Source.Name)
}

// newExecutorPrivilegeError explains the server's message that the role of the table's executor lacks a privilege.
func (t *Table) newExecutorPrivilegeError(message string) error {
	if t.executorRole == roleOwner {
		return failure.New(failure.CodeSubscriberPrivilege, "it is written as its owner %s, with the error: %s", t.ownerRole, message).WithTable(t.Source.Name)
	}
	return failure.New(failure.CodeSubscriberPrivilege, "it is written as the confinement role %s, because %s can add functions to it, with the error: %s; "+
		"give the table, its partitions and its types the same owner", t.ownerRole, strings.Join(t.definition.controllingRoles, " and "), message).WithTable(t.Source.Name)
}
