# Open: a narrower type stops the subscription after its transaction has emptied the table

Found by an independent test, by a model: `clients/emptied_table_blocks_narrower_type`.

**Symptom.** The subscription is `blocked` with "has rows whose new values are unknown", although no row remains.

**Cause.** The decoder does not mark a refill without rows as a rewrite, so the conversion precedes the removal of the rows.

**Not fixed; no fix was built.**
