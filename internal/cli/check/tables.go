package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/apply/admin"
	"pgfanout/internal/apply/store"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/cli/provision"
	"pgfanout/internal/cli/published"
	"pgfanout/internal/format/failure"
	"pgfanout/internal/format/schema"
	"pgfanout/internal/publication"
	"pgfanout/internal/publisher"
)

// checkSlice examines the publisher's side of a subscription, and sets its targets.
func (c *checker) checkSlice(ctx context.Context, s *subscriber) (err error) {
	s.targets, err = c.publisher.ResolveTargets(s.Subscription)
	if err != nil {
		c.addEncodedFinding(SeverityError, failure.DescribeError(err, s.Name), "")
	} else if len(s.targets) == 0 {
		c.addFinding(SeverityWarning, "its publications contain no table", "ALTER PUBLICATION NAME ADD TABLE TABLE_NAME;")
	}
	if _, err := c.publisher.Conn.Exec(ctx, "SET lock_timeout = '1s'"); err != nil {
		return err
	}
	for index := range s.targets {
		target := &s.targets[index]
		if err := target.Check(); err != nil {
			c.addEncodedFinding(SeverityError, resolveObjectNames(ctx, c.publisher.Conn, failure.DescribeError(err, s.Name)), "")
			continue
		}
		// PostgreSQL rejects such an UPDATE or DELETE itself, so a table that only receives inserts works.
		if err := target.CheckIdentity(); err != nil {
			c.addEncodedFinding(SeverityWarning, failure.DescribeError(err, s.Name), "")
		}
		if err := target.CheckTypes(); err != nil {
			c.addEncodedFinding(SeverityWarning, "only NULL can be replicated in "+err.Error(), "")
		}
		if err := c.checkStoredRows(ctx, target); err != nil {
			return err
		}
	}
	return c.checkHypertables(ctx, s)
}

// checkStoredRows runs the checks that lock the table, or reports who prevents that.
func (c *checker) checkStoredRows(ctx context.Context, target *publication.Target) error {
	err := errors.Join(c.checkReadAccess(ctx, target), c.checkToastAccess(ctx, target), c.checkOmittedPartitions(ctx, target))
	if !sqlconn.HasErrorCode(err, sqlconn.CodeLockNotAvailable) {
		return err
	}
	holders, err := publisher.DescribeLockHolders(ctx, c.publisher.Conn, append(target.GetSourceOIDs(), target.Table.OID))
	c.addEncodedFinding(SeverityWarning, fmt.Sprintf("table %s was not examined, and a copy would wait, because it is locked on the publisher by %s",
		target.Table.Name, cmp.Or(holders, "another transaction")), "")
	return err
}

func (c *checker) checkReadAccess(ctx context.Context, target *publication.Target) error {
	if canCopy, err := c.checkSystemColumns(ctx, target); !canCopy {
		return err
	}
	query, err := target.BuildQuery(ctx, c.publisher.Conn)
	if err == nil {
		_, err = publisher.EstimateQueryRows(ctx, c.publisher.Conn, target.Table.OID, query)
	}
	if err == nil {
		err = c.checkStandbyAccess(ctx, target)
	}
	if err == nil {
		err = c.checkComparisonGrants(ctx, c.publisher.Conn, "publisher", target.Table.OID)
	}
	err = c.addMissingGrants(SeverityError, "a copy will stop", "publisher", err)
	if cause, isFailure := errors.AsType[*failure.Error](err); isFailure {
		c.addEncodedFinding(SeverityError, cause.Describe("NAME"), "")
		return nil
	}
	if !sqlconn.HasErrorCode(err, sqlconn.CodeInsufficientPrivilege) {
		return err
	}
	c.addEncodedFinding(SeverityError, fmt.Sprintf("the relay cannot copy table %s: %v", target.Table.Name, err),
		fmt.Sprintf("on the publisher: GRANT pg_read_all_data TO %s; or SELECT on the published and filtered columns; and for a table with row security: ALTER ROLE %[1]s BYPASSRLS;", c.primary.Role))
	return nil
}

// checkSystemColumns reports the further grants for a role that has privileges only on some columns of the table.
func (c *checker) checkSystemColumns(ctx context.Context, target *publication.Target) (canCopy bool, err error) {
	missing, err := publisher.ListUnreadableSystemColumns(ctx, c.publisher.Conn, target.Table.OID)
	if len(missing) == 0 {
		return err == nil, err
	}
	fix := fmt.Sprintf("on the publisher: GRANT SELECT (%s) ON %s TO %s;", strings.Join(missing, ", "), target.Table.Name.Quote(), c.primary.Role)
	if target.IsPartitioned && !slices.Equal(missing, []string{"xmin"}) {
		c.addEncodedFinding(SeverityError, fmt.Sprintf("the relay cannot copy the partitioned table %s without its system columns", target.Table.Name), fix)
		return false, nil
	}
	c.addEncodedFinding(SeverityWarning, fmt.Sprintf("verify, repair and a parallel copy of table %s need its system columns", target.Table.Name), fix)
	return true, nil
}

func (c *checker) checkOmittedPartitions(ctx context.Context, target *publication.Target) error {
	omitted, err := published.FindOmittedPartitions(ctx, c.publisher.Conn, target)
	if len(omitted.OIDs) > 0 {
		c.addEncodedFinding(SeverityWarning, fmt.Sprintf("table %s has unlogged or foreign partitions, whose rows are not replicated", target.Table.Name),
			"on the publisher: "+omitted.RemedySQL)
	}
	return err
}

// listUnlockedTargets reports the other targets. Reading their definitions would wait, as for the verdict of a prepared ALTER TABLE.
func (c *checker) listUnlockedTargets(ctx context.Context, conn *pgx.Conn, s *subscriber) ([]publication.Target, error) {
	rows, _ := conn.Query(ctx, `SELECT DISTINCT nspname, relname FROM pg_locks l
		JOIN pg_class c ON c.oid = ANY (l.relation || ARRAY(SELECT pg_partition_ancestors(l.relation)::oid)) JOIN pg_namespace n ON n.oid = relnamespace
		WHERE mode = 'AccessExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`) // CollectRows returns the error
	locked, err := pgx.CollectRows(rows, pgx.RowToStructByPos[schema.TableName])
	return slices.DeleteFunc(slices.Clone(s.targets), func(target publication.Target) bool {
		isLocked := slices.Contains(locked, target.Table.Name)
		if isLocked {
			c.addEncodedFinding(SeverityWarning, fmt.Sprintf("table %s was not examined, because it is locked on the subscriber", target.Table.Name), "")
		}
		return isLocked
	}), err
}

func (c *checker) checkSubscriberTables(ctx context.Context, conn *pgx.Conn, s *subscriber) error {
	targets, err := c.listUnlockedTargets(ctx, conn, s)
	if err != nil {
		return err
	}
	plan, err := provision.BuildPlan(ctx, c.publisher, conn, s.Publications, targets)
	if err != nil {
		return err
	}
	c.checkLockTable("subscriber", &s.server, max(estimateCopyLockCount(s.targets), createdTableLockCount*len(plan.Tables)))
	progress, err := admin.ReadProgress(ctx, s.Subscription)
	if err != nil {
		return err
	}
	c.checkMissingTables(ctx, s, plan, progress)
	existing := slices.DeleteFunc(published.ListDescriptors(targets), func(table *schema.Table) bool { return slices.Contains(plan.Tables, table.Name) })
	reasons, err := admin.CheckTables(ctx, conn, existing)
	if err != nil {
		return err
	}
	if err = errors.Join(c.checkOverlaps(ctx, conn, existing), c.checkConfinedFunctions(ctx, conn, existing), c.checkOwnership(ctx, conn, s, existing),
		c.checkResyncConfirmations(ctx, conn, s, targets), c.checkRowLocalTriggers(ctx, conn, s.RowLocalTriggers)); err != nil {
		return err
	}
	for index, reason := range reasons {
		if reason != nil {
			c.addEncodedFinding(SeverityError, failure.DescribeError(reason, s.Name), "")
			continue
		}
		if err = c.checkSubscriberComparison(ctx, conn, existing[index].Name); err == nil && progress.Generation == 0 && !progress.IsResyncPending {
			err = c.checkEmptiness(ctx, conn, existing[index].Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) checkMissingTables(ctx context.Context, s *subscriber, plan *provision.Plan, progress *admin.Progress) {
	if c.WillCreateTables {
		return
	}
	pending := plan.ListPendingTables(ctx, c.config, s.Subscription, progress)
	missing := slices.DeleteFunc(slices.Clone(plan.Tables), func(name schema.TableName) bool { return slices.Contains(pending, name) })
	fix := "pass --create-tables to check, apply and up"
	if len(pending) == 0 { // the script would hide a rename in the backlog
		fix += ", or run on the subscriber:\n" + plan.FormatScript()
	}
	if len(missing) > 0 {
		c.addEncodedFinding(SeverityError, fmt.Sprintf("the subscriber lacks the tables %v", missing), fix)
	}
}

func (c *checker) checkEmptiness(ctx context.Context, conn *pgx.Conn, name schema.TableName) error {
	oid, _, err := published.FindSubscriberTable(ctx, conn, name)
	if err != nil {
		return err
	}
	hasRows, err := hasStoredRows(ctx, conn, oid)
	if err != nil {
		return err
	}
	if hasRows {
		c.addEncodedFinding(SeverityError, fmt.Sprintf("table %s has rows on the subscriber, but the first copy needs empty tables", name),
			fmt.Sprintf("on the subscriber: TRUNCATE %s; or let `pgfanout resync NAME` replace the rows, or `pgfanout adopt NAME` keep them", name.Quote()))
	}
	return nil
}

func (c *checker) checkOverlaps(ctx context.Context, conn *pgx.Conn, tables []*schema.Table) error {
	names := make([]schema.TableName, len(tables))
	for index, table := range tables {
		names[index] = table.Name
	}
	overlaps, err := store.ListOverlaps(ctx, conn, names)
	for _, overlap := range overlaps {
		c.addEncodedFinding(SeverityError, overlap.NewError().Error(), "on the subscriber: "+overlap.GetDetachSQL()+";")
	}
	return err
}
