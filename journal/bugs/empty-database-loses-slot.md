# One connection from an empty database lost the slot of an intact subscriber

**Found by:** An independent test of operations, by a model: `empty_database_loses_slot_of_intact_subscriber`.

**Symptom:** After an applier had run with a mistyped `dbname`, or before a restore had ended, the real subscriber needed a full `resync`.

**Cause:** The relay stored every persistent refusal as the slot's loss, although a database without a position shows nothing about another.

**Fix:** That refusal is only displayed, until the slot's subscriber is served again. The applier still exits with 3. The display also works for an
absent slot now, whose placeholder never equaled the refused one.

**Rejected:** The same for a subscriber of another generation, which a failover of the real subscriber produces, and whose loss must outlast a restart.

**Test:** `TestDatabaseWithoutPositionLosesNoSlot`.

**Cost:** The slot of a subscriber that really was emptied retains its log until `resync` or its limit. After a restart of the relays it shows
`disconnected` until the applier is refused again.
