package protocol

import (
	"fmt"
	"strings"
	"time"

	"pgfanout/internal/base/pg"
)

// RelayState is the state of a relay.
type RelayState string

// The states of a relay.
const (
	RelayStarting      RelayState = "starting"
	RelayBootstrapping RelayState = "bootstrapping" // loads the publisher's catalog
	RelayRebuilding    RelayState = "rebuilding"    // copies a checkpoint and segments from a peer
	RelayRestoring     RelayState = "restoring"     // reads WAL from the archive
	RelayStreaming     RelayState = "streaming"
	RelayStalled       RelayState = "stalled" // serves its change log, but receives no WAL
)

// RelayStates lists every state of a relay.
var RelayStates = []RelayState{RelayStarting, RelayBootstrapping, RelayRebuilding, RelayRestoring, RelayStreaming, RelayStalled}

// Status is one relay's view of itself and of all slots. Only the relay that an applier reports to
// has its Report, so the most accurate SlotStatus is the one with the lowest ReportAge.
type Status struct {
	Relay RelayStatus  `json:"relay"`
	Slots []SlotStatus `json:"slots"`
	// IsDecoding reports that the change log can still grow, even if the relay is stalled.
	IsDecoding bool `json:"decoding,omitzero"`
}

// PrimaryID identifies a primary of the publisher across its restarts, until it is promoted again.
type PrimaryID struct {
	Host     string        `json:"host"`
	Timeline pg.TimelineID `json:"timeline"`
	StartLSN pg.LSN        `json:"start_lsn"` // of the timeline
}

// RelayStatus describes a relay. FloorLSN <= CheckpointLSN <= EndLSN.
type RelayStatus struct {
	Name  string     `json:"name"`
	State RelayState `json:"state"`
	Error string     `json:"error"` // the cause and the remedy, if the relay is not streaming
	// Protocol is the relay's Version. Only Client.GetCommonStatus returns it.
	Protocol string `json:"protocol,omitzero"`
	// NeedsRebuild is true if the relay cannot extend its change log, and so cannot rebuild a peer.
	NeedsRebuild bool `json:"needs_rebuild"`
	// AwaitsArchive is true if the cause of NeedsRebuild is a failure of the archive, which the relay repeats.
	AwaitsArchive bool `json:"awaits_archive,omitzero"`
	// ArchiveError is the failure of the last periodic test of restore_command, or empty.
	ArchiveError string `json:"archive_error,omitzero"`
	// StandbyWarning is why the relay decodes WAL that the publisher's standbys lack, or empty.
	StandbyWarning string `json:"standby_warning,omitzero"`
	// IsUpgradePrepared is true if the relay decodes its primary's next shutdown for a major upgrade. Shutdown is set while its data ends there.
	IsUpgradePrepared bool        `json:"upgrade_prepared,omitzero"`
	Shutdown          pg.Shutdown `json:"shutdown,omitzero"`
	// BootstrapID identifies the bootstrap from which the change log descends.
	BootstrapID int64         `json:"lineage,string"`
	SystemID    pg.SystemID   `json:"system_id,string"`
	Database    pg.OID        `json:"database_oid"`
	Timeline    pg.TimelineID `json:"timeline"`
	// Incarnation is that of the primary against whose WAL the change log and the slots have been
	// checked, or zero. Only that server's LSNs are comparable with those of this status.
	Incarnation pg.Incarnation `json:"incarnation,omitzero"`
	// Epoch is that of the primary from which the relay has its change log, and MaxEpoch the highest that it knows.
	Epoch    pg.PublisherEpoch `json:"epoch,omitzero"`
	MaxEpoch pg.PublisherEpoch `json:"max_epoch,omitzero"`
	// FormerPrimaries lists the primaries whose history the relay has left.
	FormerPrimaries []PrimaryID `json:"former_primaries,omitempty"`
	// ErasedRanges describes the entries from which the relay can serve a rewind.
	ErasedRanges []ErasedRange `json:"erased_ranges,omitempty"`
	// PublisherIncarnation is that of the last primary that the relay has seen, or zero.
	PublisherIncarnation pg.Incarnation    `json:"publisher_incarnation,omitzero"`
	PublisherEpoch       pg.PublisherEpoch `json:"publisher_epoch,omitzero"`
	// PublisherLSN is the end of the publisher's flushed WAL, as observed PublisherAge ago.
	PublisherLSN pg.LSN        `json:"publisher_lsn"`
	PublisherAge time.Duration `json:"publisher_age_nanoseconds"`
	// PrimaryCheckAge is the time since the relay last knew that no host had replaced that primary.
	PrimaryCheckAge time.Duration `json:"primary_check_age_nanoseconds"`
	FloorLSN        pg.LSN        `json:"floor_lsn"`      // the oldest position that the relay serves
	CheckpointLSN   pg.LSN        `json:"checkpoint_lsn"` // the change log is durable up to here
	EndLSN          pg.LSN        `json:"end_lsn"`        // the end of the change log; 0 if there is none
	OldestActiveLSN pg.LSN        `json:"horizon_lsn"`    // every transaction with WAL below it has ended; 0 if unknown
	LogSize         int64         `json:"log_size"`
	MaxLogSize      int64         `json:"max_log_size"`
	MaxSlotLag      int64         `json:"max_slot_lag"`
}

// DescribeStall returns why the relay receives no WAL, or an empty string if it is streaming.
func (s *RelayStatus) DescribeStall() string {
	if s.State == RelayStreaming {
		return ""
	}
	return strings.TrimSuffix(fmt.Sprintf("relay %s is %s: %s", s.Name, s.State, s.Error), ": ")
}

// SlotStatus describes a slot. A configured subscription that has no slot has Generation 0.
// A peer, which polls all slots four times a second, receives only the fields of GetPeerView.
type SlotStatus struct {
	Name         string     `json:"name"`
	Generation   Generation `json:"generation"`
	Publications []string   `json:"publications,omitzero"`
	IsTwoPhase   bool       `json:"two_phase,omitzero"`
	// SwitchLSN is the position from which the slot delivers Publications, or 0.
	SwitchLSN pg.LSN `json:"switch_lsn,omitzero"`
	// IsConfigured is false for a slot whose subscription is absent from the relay's configuration.
	IsConfigured bool `json:"configured,omitzero"`
	// State is StateLost for a lost slot, the state in Report if that is recent, and otherwise
	// StateDisconnected.
	State        State  `json:"state,omitzero"`
	RestartLSN   pg.LSN `json:"restart_lsn,omitzero"`
	ConfirmedLSN pg.LSN `json:"confirmed_lsn,omitzero"`
	AppliedLSN   pg.LSN `json:"applied_lsn,omitzero"` // the maximum of ConfirmedLSN and Report.AppliedLSN
	LagBytes     int64  `json:"lag_bytes,omitzero"`   // PublisherLSN - AppliedLSN
	// RemainingLagBytes is the WAL that the publisher can write before the slot exceeds max_slot_lag.
	RemainingLagBytes int64 `json:"remaining_lag_bytes,omitzero"`
	// RemainingLogBytes is the growth of the change log after which the slot exceeds max_log_size.
	RemainingLogBytes int64  `json:"remaining_log_bytes,omitzero"`
	LostReason        string `json:"lost_reason,omitzero"`
	LostLSN           pg.LSN `json:"lost_lsn,omitzero"`
	// IsLossStored is true if pgfanout.slots has the loss, so that only resync ends it.
	IsLossStored bool `json:"is_loss_stored,omitzero"`
	// CanRewind is true if the slot is lost because of an erased transaction that the relay has kept.
	CanRewind bool `json:"can_rewind,omitzero"`
	// RefusedProtocol is that of an applier of another release that has recently reported, or empty.
	RefusedProtocol string `json:"refused_protocol,omitzero"`
	// HasStream is true while the relay serves an admitted stream of this generation.
	HasStream bool `json:"has_stream,omitzero"`
	// Appliers has the processes that compete for the lease. It is empty without a standby applier.
	Appliers []Applier `json:"appliers,omitzero"`
	// Report is the applier's last report to this relay for this generation, or nil.
	Report    *Report       `json:"report,omitzero"`
	ReportAge time.Duration `json:"report_age_nanoseconds,omitzero"`
	// CheckAge is the time since Report.Check.After.
	CheckAge time.Duration `json:"check_age_nanoseconds,omitzero"`
}

// GetPeerView returns the fields that another relay needs. Report may quote a subscriber's own rows.
func (s *SlotStatus) GetPeerView() SlotStatus {
	return SlotStatus{
		Name: s.Name, Generation: s.Generation, RestartLSN: s.RestartLSN, HasStream: s.HasStream, IsLossStored: s.IsLossStored, LostReason: s.LostReason, LostLSN: s.LostLSN,
	}
}
