# A confined copy needed `USAGE` on the columns' types

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `PUBLIC` lacked `USAGE` on an enum. The copy was `blocked`, with the advice to grant what the role already had.

**Cause.** A confined query is a temporary view, and `CREATE VIEW` checks that privilege, which `SELECT` does not. A superuser always has it.

**Fix.** Without it, a copy's view returns each value's binary format as `bytea`, which `COPY` writes identically. The copy's query has no constant of a user's type and no cast to one, because PostgreSQL 18.6 checks those too.
For `verify` and `repair` the privilege counts among the grants that confinement needs: a table with a less privileged role's function is refused with the `GRANT`, and any other is read directly.

**Failed attempts.** At first a copy read directly too, so a type's owner could revoke the privilege and then run a new index's function as pgfanout's role.
Calling each type's send function failed on 18.6, as reducing a domain to its base type needs the privilege. Text would have to be converted back as pgfanout's role.

**Test.** `privileges/copy_needs_unlisted_type_privilege.sh` with the variants `code` and `nested`, `privileges/new_index_runs_owner_function.sh` with `type`, and `TestConfinedCopyNeedsNoTypePrivilege`.

**Still open.** The lookups of `verify` have constants of the key's types, so its direct read remains, and with it the variant `verify` of the latter script.

**Cost.** In such a copy the publisher copies each value twice more in memory. An unpublished column's type counts too.
