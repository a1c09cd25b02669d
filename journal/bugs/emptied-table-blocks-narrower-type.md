# A narrower type stopped the subscription after its transaction had emptied the table

**Found by.** An independent test, by a model: `clients/emptied_table_blocks_narrower_type`.

**Symptom.** The subscription was `blocked` with "has rows whose new values are unknown", although no row remained.

**Cause.** A refill without rows is no rewrite, so the conversion precedes the removal of the rows.

**Fix.** Such a table is copied, if it is fully published.

**Rejected.** Treating every refill without rows as a rewrite. A conversion that preserves all values would then hide the transaction's DELETE from triggers, and stop where it now proceeds.

**Test.** "transaction empties a table and narrows a column" in `replaced_constraints.txt`.

**Cost.** The stream pauses for the copy. Beside subscriber-only values the column is retired and added again. A partition or inheritance child that is published under its own name still stops.
