# A key conversion moves the values of a retired column (open in part)

**Found by.** An independent test, by a model (`known/key_conversion_moves_retired_values`).

**Symptom.** If `USING` exchanges the keys of otherwise equal rows, each gets the other's retired value.

**Cause.** `PlanPairing` requested no confirmation for retired columns.

**Fix.** It does if a key column is converted to its own type, which shows that there is a `USING` clause.

**Test.** A scenario of `testbed/compat/testdata/exchanged_rows.txt`.

**Open.** The script also widens the key, and still fails. Its transaction writes the rows (2, 'open') and (1, 'open') to WAL, and so does a plain
`ALTER id TYPE bigint` of a table that stores the two rows in that order. WAL has no expression, the old file is deleted at the commit, and neither relay nor subscriber
knows the publisher's order. Whatever stops the first therefore stops the second, which is an ordinary migration of any table that has once lost a column
(the scenario "retired values do not stop a wider key"). That stop would be worse than the bug. The same holds for retired values across `SET LOGGED` and `resync`.

**Cost.** A confirmation after a conversion of a key to its own type.
