package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"pgfanout/internal/publisher/slot"
)

// SlotChange replaces one row of pgfanout.slots. A Previous with Generation 0 is an absent row.
type SlotChange struct {
	Previous slot.Slot `json:"previous"`
	Next     slot.Slot `json:"next"`
}

// notLostFormat stores RewoundLSN and ReleasedLSN in the column lost_reason.
const notLostFormat = "not lost; rewound from %d; released to %d"

// consumerSeparator precedes slot.Slot.Consumer, as JSON, at the end of that text.
const consumerSeparator = "; consumer "

// switchSeparator precedes slot.Slot.Switches, as JSON, at the end of the column, also in a lost slot.
const switchSeparator = "\nswitches "

// encodeSlot stores AnchorLSN, RewoundLSN, ReleasedLSN, Switches and Consumer in the columns that only a lost slot needs. A new column
// would stop every built-in subscription to FOR ALL TABLES, whose copy of the table lacks it.
func encodeSlot(current slot.Slot) slot.Slot {
	if current.State != slot.StateLost {
		current.LostLSN = current.AnchorLSN
		hasConsumer := !current.Consumer.IsEqual(slot.ConsumerState{})
		if current.RewoundLSN != 0 || current.ReleasedLSN != 0 || hasConsumer || len(current.Switches) > 0 {
			current.LostReason = fmt.Sprintf(notLostFormat, current.RewoundLSN, current.ReleasedLSN)
		}
		if hasConsumer {
			text, _ := json.Marshal(current.Consumer) // no value of its fields fails
			current.LostReason += consumerSeparator + string(text)
		}
	}
	if len(current.Switches) > 0 {
		text, _ := json.Marshal(current.Switches) // likewise
		current.LostReason += switchSeparator + string(text)
	}
	return current
}

// decodeSlot reverses encodeSlot.
func decodeSlot(stored *slot.Slot) (err error) {
	// The reason of a lost slot can quote any text.
	if index := strings.LastIndex(stored.LostReason, switchSeparator); index >= 0 && json.Unmarshal([]byte(stored.LostReason[index+len(switchSeparator):]), &stored.Switches) == nil {
		stored.LostReason = stored.LostReason[:index]
	}
	if stored.State == slot.StateLost {
		return nil
	}
	if stored.LostReason != "" {
		_, err = fmt.Sscanf(stored.LostReason, notLostFormat, &stored.RewoundLSN, &stored.ReleasedLSN)
	}
	if _, text, hasConsumer := strings.Cut(stored.LostReason, consumerSeparator); hasConsumer {
		err = errors.Join(err, json.Unmarshal([]byte(text), &stored.Consumer))
	}
	stored.AnchorLSN = stored.LostLSN
	stored.LostLSN = 0
	stored.LostReason = ""
	return err
}

// ReadSlots returns all slots, sorted by name.
func ReadSlots(ctx context.Context, conn *pgx.Conn) ([]slot.Slot, error) {
	return new(SlotReader).ReadSlots(ctx, conn)
}

// SlotReader parses the slots again only after a change. It is not safe for concurrent use.
type SlotReader struct {
	text  string
	slots []slot.Slot
}

// ReadSlots returns all slots, sorted by name. The caller must not modify them.
func (r *SlotReader) ReadSlots(ctx context.Context, conn *pgx.Conn) ([]slot.Slot, error) {
	// The columns have the names of the JSON fields of slot.Slot.
	const query = `SELECT coalesce(json_agg(s ORDER BY name COLLATE "C"), '[]') FROM pgfanout.slots s`
	var text string
	var slots []slot.Slot
	err := conn.QueryRow(ctx, query).Scan(&text)
	if err == nil && text == r.text {
		return r.slots, nil
	} else if err == nil {
		err = json.Unmarshal([]byte(text), &slots)
	}
	for index := range slots {
		err = errors.Join(err, decodeSlot(&slots[index]))
	}
	if err != nil {
		return nil, fmt.Errorf("read pgfanout.slots: %w", err)
	}
	r.text, r.slots = text, slots
	return slots, nil
}

// WriteSlots applies, in one synchronously committed transaction, each change whose row still has
// the generation, state and positions of Previous. It returns the number of changes applied.
func WriteSlots(ctx context.Context, conn *pgx.Conn, changes []SlotChange) (int, error) {
	const query = `
		WITH changes AS (
			SELECT json_populate_record(NULL::pgfanout.slots, change->'previous') AS previous,
				json_populate_record(NULL::pgfanout.slots, change->'next') AS next
			FROM json_array_elements($1::text::json) change
		), inserted AS (
			INSERT INTO pgfanout.slots SELECT (next).* FROM changes WHERE (previous).generation = 0 ON CONFLICT DO NOTHING RETURNING 1
		), updated AS (
			UPDATE pgfanout.slots s
			SET (generation, publications, two_phase, state, restart_lsn, confirmed_lsn, lost_reason, lost_lsn) =
				((next).generation, (next).publications, (next).two_phase, (next).state, (next).restart_lsn, (next).confirmed_lsn,
				(next).lost_reason, (next).lost_lsn)
			FROM changes
			WHERE (s.name, s.generation, s.state, s.restart_lsn, s.confirmed_lsn, s.lost_reason) =
				((previous).name, (previous).generation, (previous).state, (previous).restart_lsn, (previous).confirmed_lsn, (previous).lost_reason)
			RETURNING 1
		)
		SELECT (SELECT count(*) FROM inserted) + (SELECT count(*) FROM updated)`
	encoded := make([]SlotChange, len(changes))
	for index, change := range changes {
		encoded[index] = SlotChange{Previous: encodeSlot(change.Previous), Next: encodeSlot(change.Next)}
	}
	text, err := json.Marshal(encoded)
	appliedCount := 0
	if err == nil {
		err = conn.QueryRow(ctx, query, string(text)).Scan(&appliedCount)
	}
	if err != nil {
		return 0, fmt.Errorf("write pgfanout.slots: %w", err)
	}
	return appliedCount, nil
}

// DeleteSlot removes a slot if it exists.
func DeleteSlot(ctx context.Context, conn *pgx.Conn, name string) error {
	if _, err := conn.Exec(ctx, `DELETE FROM pgfanout.slots WHERE name = $1`, name); err != nil {
		return fmt.Errorf("delete slot %q: %w", name, err)
	}
	return nil
}
