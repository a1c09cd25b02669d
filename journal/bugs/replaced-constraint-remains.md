# A replaced constraint remained on the subscriber

**Found by.** Independent tests, by models (`known/replaced_check_survives_type_change`, `known/dropped_constraint_of_unused_domain_remains`,
`schema/replaced_unique_keeps_nulls_not_distinct`).

**Symptom.** A valid row was a conflict until an operator dropped the constraint.

**Cause.** The comparison of definitions ignored a CHECK's operators across a type change, the constraints of a domain outside the slice, and `NULLS NOT DISTINCT`.

**Fix.** The catalog mirror has `indnullsnotdistinct`. For a type change, the subscriber's own conversion decides: if its constraint had the publisher's
old digest, and lacks the new one afterwards, the publisher has replaced it. That covers unique indexes and exclusion constraints too.

An independent test of clients, by a model, found two more. The digest of an exclusion constraint or a partial index now has its operators, deferrability and
`NULLS NOT DISTINCT` (`exclusion_constraint_stays_after_replacement`). If a non-unique index that the publisher has dropped may have rejected a row, the conflict
has repair SQL that drops it (`dropped_index_rejects_later_rows`). It is not dropped automatically, since the subscriber's queries may need it. A row of the dropping transaction gets no such SQL.

**Rejected.** Dropping every constraint whose digest changes, which a plain conversion from `integer` to `bigint` does too.

**Test.** `replaced_constraints.txt`.

**Limit.** The digests of user-defined functions and operators differ between servers, so such a constraint stays. So does an index that a relay mirrored before checkpoint version 4, unless that was 0.3.0.

**The domain remains a stop.** A domain that enters the slice with a constraint that the publisher lacks may have lost it there, or the subscriber's owner may have added it.
Both give the same definitions, and a relay that starts after the drop cannot know of it. Dropping it would remove the owner's constraints, which several scenarios of `privileges.txt` create.
Dropping it only once a row violates it was rejected too, since that is when an owner relies on it.
A list of each domain's dropped constraints in the relay's catalog would help if the relay saw the drop. It needs new formats of the checkpoint and the log, and was not built.
Nor was a marked row in the existing formats: a relay that reads the catalog after the drop would lack it, and so log other definitions than its peer.
The conflict therefore has repair SQL that drops the constraint, which a scenario runs.

**Cost.** Not measured.
