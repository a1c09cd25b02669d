# A key conversion moves the values of a retired column (open for a new type)

**Found by.** An independent test, by a model (`known/key_conversion_moves_retired_values`).

**Symptom.** If `USING` exchanges the keys of otherwise equal rows, each gets the other's retired value.

**Cause.** `PlanPairing` requested no confirmation for retired columns.

**Attempt.** It requested one if a key column was converted to its own type, as a sign of a `USING` clause. That was undone: an independent test, by a model
(`partial/key_converted_to_own_type_blocks_beside_retired_column`), showed that it stopped conversions which change no key, such as `USING lower(email)`.

**Fix for an integer key that keeps its type.** The confirmation is required if two signs coincide. Nothing but a `USING` clause of the key explains the rewrite, and otherwise equal rows
with different retired values arrive in another order than the subscriber stores them. A rewrite keeps the physical order, so an exchange changes the order of the keys.
That is evidence and no proof: an exchange that exactly undoes a difference between the two servers' orders still passes.

The first version did that for every type. An independent test of columns, by a model (`unchanged_key_blocks_rewrite_after_updates`), showed that two plain UPDATEs change the order, so
`USING lower(code)` stopped again. So did a rewrite for a new generated column. Other types, and changes of generated columns, are now excluded.

**Test.** The last two scenarios of `testbed/compat/testdata/exchanged_rows.txt`, and `VARIANT=own_type`. The script without a variant is expected to fail.

**Cost.** A `USING` clause that changes neither the type nor any value of an integer key needs the confirmation if the servers order such rows differently.

**Open.** The script widens the key. Its transaction writes the rows (2, 'open') and (1, 'open') to WAL, and so does a plain
`ALTER id TYPE bigint` of a table that stores the two rows in that order. WAL has no expression, the old file is deleted at the commit, and neither relay nor subscriber
knows the publisher's order. Whatever stops the first therefore stops the second, which is an ordinary migration of any table that has once lost a column
(the scenario "retired values do not stop a wider key"). The order cannot decide there, because updates and parallel writes change it in most tables. That stop would be worse than the bug. The same holds for retired values across `SET LOGGED` and `resync`.
