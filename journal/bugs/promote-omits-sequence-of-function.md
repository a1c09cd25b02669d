# `promote` overlooked the sequence of a PL/pgSQL default

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** `promote` printed "ready for writes", and the first INSERT failed because a sequence did not exist.

**Cause.** `pg_depend` has nothing for a name in a function's body or in `nextval('name'::text)`, and a sequence without a column counted only if the slice had its whole schema.

**Fix.** The comparison also requires each sequence that a default, or a function on which it depends, passes to `nextval` as a constant.

**Rejected.** Creating every sequence of the publisher, which would expose those outside the slice.

**Test.** `commands/promote_omits_sequence_of_function.sh`.

**Cost.** A call in a comment counts too. A computed name remains unknown.
