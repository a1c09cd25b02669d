# Open: an UPDATE conflicts with a NOT VALID constraint of a domain

Found by an independent test, by a model: `clients/update_conflicts_with_not_valid_domain`.

**Symptom.** An UPDATE of another column is a conflict if the row's unchanged value violates the constraint.

**Cause.** The applier assigns every column, which checks its domain.

**Not fixed; nothing was tried.**
