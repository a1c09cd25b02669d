# An UPDATE conflicted with a NOT VALID constraint of a domain

Found by an independent test, by a model: `clients/update_conflicts_with_not_valid_domain`.

**Symptom.** An UPDATE of another column is a conflict if the row's unchanged value violates the constraint.

**Cause.** The applier assigns every column, which checks its domain.

**Fix.** The statement assigns the stored value where that is identical to the new one, which the server does not check again. A batch does so for a
domain with a NOT VALID constraint. The replay of a failed batch does so for every domain, since a constraint can also depend on the time or on
other rows, and for the arrays, ranges and composite values that contain one.

**Rejected.** The comparison in every batch, which would read each unchanged TOAST value of a domain. Omitting the assignment, which needs a statement
for each set of columns.

**Test.** `testbed/compat/testdata/unchanged_values.txt`.

**Cost.** Outside the first case, each batch with such a row is replayed. The conflict remains if the cast could truncate, because the subscriber's
domain has another length than the publisher's column, if the table's owner cannot name the domain, or if the value is nested in a column of the replica identity.
