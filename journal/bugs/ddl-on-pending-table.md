# DDL made a table visible whose changes were omitted for its copy

Found by an independent test of copies, by a model: `copies/pending_table_shows_partial_transaction`, `copies/rename_to_pending_name_omits_changes`.

**Symptom.** Readers saw a part of a transaction, and a subscriber-only value was lost.

**Cause.** The decision to copy beside the stream was never revised, and the filter excludes tables by name.

**Fix.** The stream pauses when an excluded name gets a new parent, or the rows of another table.

**Test.** `pending table that gets a published parent pauses the stream` and `replicated table takes the name of a pending one` in
`testbed/compat/testdata/omitted_changes.txt`.

**Cost.** That pause.
