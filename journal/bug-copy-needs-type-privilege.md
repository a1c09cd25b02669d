# A confined copy needed `USAGE` on the columns' types

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `PUBLIC` lacked `USAGE` on an enum. The copy was `blocked`, with the advice to grant what the role already had.

**Cause.** A confined query is a temporary view, and `CREATE VIEW` checks that privilege, which `SELECT` does not.

**Fix.** It counts among the grants that confinement needs, like `TEMPORARY`. Without it, a table with a less privileged role's function is refused with the `GRANT`, and any other is read directly.

**Rejected.** Passing such columns through the view as text. The conversion back would run casts and domain constraints as pgfanout's role.

**Test.** `procedures/copy_needs_unlisted_type_privilege.sh`, with the variant `code`.

**Cost.** An index that is created during the direct read can run its function as pgfanout's role, and a type's owner can revoke the privilege. An unpublished column's type counts too.
