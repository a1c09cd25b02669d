# A replaced constraint remains on the subscriber (open)

**Found by.** Independent tests, by models (`known/replaced_check_survives_type_change`, `known/dropped_constraint_of_unused_domain_remains`,
`schema/replaced_unique_keeps_nulls_not_distinct`).

**Symptom.** A valid row is a conflict until an operator drops the constraint.

**Cause.** The comparison of definitions ignores a CHECK's operators across a type change, the constraints of a domain outside the slice, and `NULLS NOT DISTINCT`.

**Tried.** Nothing. A fix seems to need more information in the relay's catalog mirror.
