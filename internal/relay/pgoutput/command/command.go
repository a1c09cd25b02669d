// Package command parses the commands of PostgreSQL's replication protocol, with the options of pgoutput. It refuses
// whatever the relay does not support. It has no I/O.
package command

import (
	"regexp"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/base/sqlconn"
	"pgfanout/internal/relay/pgoutput/wire"
)

// Plugin is the only output plugin.
const Plugin = "pgoutput"

// Command is one of the types below.
type Command any

// SQL is any query that is not a replication command.
type SQL struct{ Text string }

// IdentifySystem is IDENTIFY_SYSTEM.
type IdentifySystem struct{}

// SnapshotAction tells what CREATE_REPLICATION_SLOT does with its snapshot.
type SnapshotAction string

// The values of the option SNAPSHOT.
const (
	SnapshotExport  SnapshotAction = "export"
	SnapshotUse     SnapshotAction = "use"
	SnapshotNothing SnapshotAction = "nothing"
)

// CreateSlot is CREATE_REPLICATION_SLOT. FAILOVER has no effect, because every slot survives a failover.
type CreateSlot struct {
	Slot                    string
	IsTemporary, IsTwoPhase bool
	Snapshot                SnapshotAction
}

// AlterSlot is ALTER_REPLICATION_SLOT.
type AlterSlot struct {
	Slot       string
	IsTwoPhase *bool // nil keeps the slot's value
}

// DropSlot is DROP_REPLICATION_SLOT.
type DropSlot struct {
	Slot       string
	ShouldWait bool
}

// StartReplication is START_REPLICATION.
type StartReplication struct {
	Slot                 string
	LSN                  pg.LSN
	Publications         []string // in the client's encoding
	IncludesMessages     bool
	OmitsOrigins         bool // the option origin is none
	IsBinary, IsTwoPhase bool
}

var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// CheckSlotName returns an error with a SQLSTATE unless PostgreSQL accepts the name.
func CheckSlotName(name string) error {
	if !slotNamePattern.MatchString(name) {
		return wire.NewError(wire.CodeInvalidName, "replication slot name %.100q is invalid: expected 1 to 63 lower-case letters, digits and underscores", name)
	}
	return nil
}

// CheckPlugin returns an error with a SQLSTATE unless name is Plugin.
func CheckPlugin(name string) error {
	if name != Plugin {
		return wire.NewError(sqlconn.CodeFeatureNotSupported, "output plugin %.63q is not supported: a pgfanout relay serves only %s", name, Plugin)
	}
	return nil
}

// Parse returns the command of a Query message, or an error with a SQLSTATE.
func Parse(query string) (parsed Command, err error) {
	s := newScanner(query)
	switch name := s.text; {
	case s.acceptToken("IDENTIFY_SYSTEM"):
		parsed = IdentifySystem{}
	case s.acceptToken("CREATE_REPLICATION_SLOT"):
		parsed = s.readCreateSlot()
	case s.acceptToken("ALTER_REPLICATION_SLOT"):
		parsed = s.readAlterSlot()
	case s.acceptToken("DROP_REPLICATION_SLOT"):
		parsed = DropSlot{Slot: s.readSlotName(), ShouldWait: s.acceptToken("WAIT")}
	case s.acceptToken("START_REPLICATION"):
		parsed = s.readStartReplication()
	case s.acceptToken("BASE_BACKUP"), s.acceptToken("READ_REPLICATION_SLOT"), s.acceptToken("TIMELINE_HISTORY"), s.acceptToken("UPLOAD_MANIFEST"):
		s.refusePhysical(name)
	default:
		return SQL{Text: query}, nil
	}
	s.acceptToken(";")
	if s.requireEnd(); s.err != nil {
		return nil, s.err
	}
	return parsed, nil
}

func (s *scanner) refusePhysical(subject string) {
	s.recordError(sqlconn.CodeFeatureNotSupported, "%s is not supported: a pgfanout relay serves only logical replication", subject)
}

func (s *scanner) readSlotName() string {
	name := s.readName()
	s.recordCause(CheckSlotName(name))
	return name
}

func (s *scanner) readCreateSlot() CreateSlot {
	create := CreateSlot{Slot: s.readSlotName(), IsTemporary: s.acceptToken("TEMPORARY")}
	if s.acceptToken("PHYSICAL") {
		s.refusePhysical("a physical slot")
	}
	s.requireToken("LOGICAL")
	s.recordCause(CheckPlugin(s.readName()))
	options := s.readOptions()
	options.readLegacyOptions()
	create.Snapshot = SnapshotAction(options.takeChoice("snapshot", string(SnapshotExport), string(SnapshotUse), string(SnapshotNothing)))
	create.IsTwoPhase = options.takeBoolean("two_phase")
	options.takeBoolean("failover")
	options.requireEmpty()
	return create
}

func (s *scanner) readAlterSlot() AlterSlot {
	alter := AlterSlot{Slot: s.readSlotName()}
	options := s.readOptions()
	if options.hasOption("two_phase") {
		alter.IsTwoPhase = new(options.takeBoolean("two_phase"))
	}
	options.takeBoolean("failover")
	options.requireEmpty()
	return alter
}

func (s *scanner) readStartReplication() (start StartReplication) {
	if s.acceptToken("SLOT") {
		start.Slot = s.readSlotName()
	}
	if start.Slot == "" || !s.acceptToken("LOGICAL") {
		s.refusePhysical("START_REPLICATION without SLOT and LOGICAL")
	}
	var err error
	if start.LSN, err = pg.ParseLSN(s.text); err != nil || s.kind != tokenLSN {
		s.recordSyntaxError("an LSN")
	}
	s.readToken()
	s.readOptions().takePluginOptions(&start)
	return start
}
