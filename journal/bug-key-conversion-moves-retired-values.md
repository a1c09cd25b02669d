# A key conversion moves the values of a retired column (open)

**Found by.** An independent test, by a model (`known/key_conversion_moves_retired_values`).

**Symptom.** If `USING` exchanges the keys of otherwise equal rows, each gets the other's retired value.

**Cause.** `PlanPairing` requests no confirmation for retired columns.

**Tried.** Nothing. WAL does not distinguish this from an ordinary widening of the key, which a confirmation would therefore stop too.
