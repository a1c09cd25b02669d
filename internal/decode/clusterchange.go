package decode

import (
	"bytes"

	"pgfanout/internal/base/codec"
	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/internal/format/entry"
)

// clusterChange is the state with which a change log passes from one cluster to its successor at a major upgrade.
type clusterChange struct {
	// shutdownLSN is the end of the last shutdown checkpoint of the earlier cluster, and nextXID its next XID.
	shutdownLSN pg.LSN
	nextXID     pg.XID
	// prologue has the entries that precede the first record of the successor, until WritePrologue.
	prologue []byte
}

func (c *clusterChange) recordCheckpoint(record *wal.Record) (err error) {
	if record.GetOpcode() == wal.OpcodeShutdownCheckpoint {
		c.shutdownLSN = record.EndLSN
		c.nextXID, err = wal.ParseNextXID(record)
	}
	return err
}

func (c *clusterChange) appendState(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendInteger(codec.AppendInteger(dst, c.shutdownLSN), c.nextXID), c.prologue)
}

func (c *clusterChange) readState(r *codec.Reader) {
	*c = clusterChange{shutdownLSN: codec.ReadInteger[pg.LSN](r), nextXID: codec.ReadInteger[pg.XID](r), prologue: bytes.Clone(r.ReadBytes())}
}

// GetShutdown returns the shutdown, without its Incarnation, whose checkpoint is the last decoded record. It returns zero after any other record.
func (d *Decoder) GetShutdown() pg.Shutdown {
	if d.clusterChange.shutdownLSN != d.cursor.LSN {
		return pg.Shutdown{}
	}
	return pg.Shutdown{LSN: d.cursor.LSN, NextXID: d.clusterChange.nextXID, PreparedCount: d.GetStatistics().PreparedTransactionCount}
}

// SetPrologue gives a new decoder the entries that lead from the end of an existing change log to its own position. They are part
// of its checkpoints, so that no reader receives them unless this decoder can continue them.
func (d *Decoder) SetPrologue(entries []byte) { d.clusterChange.prologue = entries }

// WritePrologue follows Restore, and outputs the entries of SetPrologue if the checkpoint has them.
func (d *Decoder) WritePrologue() error {
	prologue := d.clusterChange.prologue
	d.clusterChange.prologue = nil
	if err := entry.ForEachMessage(prologue, func(message entry.Message) error { return d.output.writeMessages(message) }); err != nil {
		return d.recordFailure(err)
	}
	return d.recordFailure(d.output.flush())
}
