package publisher

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/base/pg"
)

// A major upgrade leaves two records, which are comments for the reasons that epoch.go gives. pg_upgrade copies both,
// and each names the server for which it holds.
const (
	preparationTable = "slots"
	upgradeTable     = "bootstrap"
	// upgradeRecordPrefix precedes the JSON of a record, and has the version of its format.
	upgradeRecordPrefix = "major upgrade, version 1: "
)

// Preparation states that the next shutdown of a primary precedes pg_upgrade.
type Preparation struct {
	Incarnation pg.Incarnation `json:"incarnation"`
	History     History        `json:"history"`
}

// Upgrade states that a cluster continues another one from its shutdown.
type Upgrade struct {
	ServerID pg.SystemID `json:"server_id,string"`
	Shutdown pg.Shutdown `json:"shutdown"`
	History  History     `json:"history"` // of the earlier cluster
}

// getRenumbering returns zero for a nil receiver.
func (u *Upgrade) getRenumbering() pg.Renumbering {
	if u == nil {
		return pg.Renumbering{}
	}
	return pg.Renumbering{ServerID: u.ServerID, TimelineOffset: u.Shutdown.Incarnation.Timeline}
}

// extendHistory returns the history of positions, given the server's own. The receiver may be nil.
func (u *Upgrade) extendHistory(serverHistory History) History {
	if u == nil {
		return serverHistory
	}
	history := slices.Clone(u.History)
	history[len(history)-1].EndLSN = u.Shutdown.LSN
	for _, branch := range serverHistory {
		history = append(history, Branch{Timeline: branch.Timeline + u.getRenumbering().TimelineOffset, EndLSN: branch.EndLSN})
	}
	return history
}

// parseRecord returns nil for any other comment.
func parseRecord[T any](comment string) *T {
	text, hasPrefix := strings.CutPrefix(comment, upgradeRecordPrefix)
	record := new(T)
	if !hasPrefix || json.Unmarshal([]byte(text), record) != nil {
		return nil
	}
	return record
}

// parseUpgrade returns nil unless the comment is the record of the server with the given system identifier.
func parseUpgrade(comment string, serverID pg.SystemID) *Upgrade {
	if upgrade := parseRecord[Upgrade](comment); upgrade != nil && upgrade.ServerID == serverID && len(upgrade.History) > 0 {
		return upgrade
	}
	return nil
}

func writeRecord(ctx context.Context, conn *pgx.Conn, table string, record any) error {
	text, err := json.Marshal(record)
	if err == nil {
		err = executeOwnDDL(ctx, conn, fmt.Sprintf("COMMENT ON TABLE pgfanout.%s IS %s", table, pg.QuoteLiteral(upgradeRecordPrefix+string(text))))
	}
	if err != nil {
		return fmt.Errorf("store the upgrade's record as the comment of pgfanout.%s: %w", table, err)
	}
	return nil
}

// WritePreparation stores preparation on a primary.
func WritePreparation(ctx context.Context, conn *pgx.Conn, preparation Preparation) error {
	return writeRecord(ctx, conn, preparationTable, preparation)
}

// RemovePreparation removes the record of WritePreparation.
func RemovePreparation(ctx context.Context, conn *pgx.Conn) error {
	return executeOwnDDL(ctx, conn, "COMMENT ON TABLE pgfanout."+preparationTable+" IS NULL")
}

// WriteUpgrade makes conn's cluster continue another. It first gives the cluster at least minEpoch, so that no server of
// the earlier cluster outranks it.
func WriteUpgrade(ctx context.Context, conn *pgx.Conn, upgrade Upgrade, minEpoch pg.PublisherEpoch) error {
	if _, err := RaiseEpoch(ctx, conn, minEpoch); err != nil {
		return err
	}
	if err := writeRecord(ctx, conn, upgradeTable, upgrade); err != nil {
		return err
	}
	return RemovePreparation(ctx, conn)
}

// ReadInheritedXID returns the next XID that the earlier cluster had when pg_upgrade read its control file. pg_upgrade stores that
// as the datfrozenxid of each database, and then restores the earlier value of all but template0.
func ReadInheritedXID(ctx context.Context, conn *pgx.Conn) (xid pg.XID, err error) {
	if err := conn.QueryRow(ctx, "SELECT datfrozenxid FROM pg_database WHERE datname = 'template0'").Scan((*uint32)(&xid)); err != nil {
		return 0, fmt.Errorf("read the datfrozenxid of template0: %w", err)
	}
	return xid, nil
}
