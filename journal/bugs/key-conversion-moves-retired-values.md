# A key conversion moves the values of a retired column (open)

**Found by.** An independent test, by a model (`known/key_conversion_moves_retired_values`).

**Symptom.** If `USING` exchanges the keys of otherwise equal rows, each gets the other's retired value.

**Cause.** `PlanPairing` requested no confirmation for retired columns.

**Attempt.** It requested one if a key column was converted to its own type, as a sign of a `USING` clause. That was undone: an independent test, by a model
(`partial/key_converted_to_own_type_blocks_beside_retired_column`), showed that it stopped conversions which change no key, such as `USING lower(email)`.

**Second attempt** (d48475c9). It also required that nothing else explained the rewrite, and that otherwise equal rows arrived in another order than the subscriber stored them.
That passed `VARIANT=own_type`. An independent test of columns, by a model (`columns/unchanged_key_blocks_rewrite_after_updates`), showed that two plain UPDATEs change that order.
Limiting it to integer keys passed that test too, but the order proves neither an exchange nor its absence, so it was undone.

**Test.** The script, also with `VARIANT=own_type`, is expected to fail. A scenario of `testbed/compat/testdata/exchanged_rows.txt` shows that the false stop is gone.

**Open.** The script widens the key. Its transaction writes the rows (2, 'open') and (1, 'open') to WAL, and so does a plain
`ALTER id TYPE bigint` of a table that stores the two rows in that order. WAL has no expression, the old file is deleted at the commit, and neither relay nor subscriber
knows the publisher's order. Whatever stops the first therefore stops the second, which is an ordinary migration of any table that has once lost a column
(the scenario "retired values do not stop a wider key"). That stop would be worse than the bug. The same holds for retired values across `SET LOGGED` and `resync`.
