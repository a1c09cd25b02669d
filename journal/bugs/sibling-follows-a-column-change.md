# A kept partition followed its former parent's column change

**Found by.** An independent test of the clients, by a model (`clients/unrelated_ddl_disables_hierarchy_check`).

**Symptom.** A detached partition that stayed published had the values of two columns exchanged.

**Cause.** Any DDL of a table in the same transaction counted as the same column change.

**Fix.** The table must change that column in the same way, or the subscription stops.

**Test.** The scenario "other DDL of a sibling does not permit a shared column change".

**Cost.** None.
