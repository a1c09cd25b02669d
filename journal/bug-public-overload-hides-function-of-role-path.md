# An overload in `public` hides a function of a role's `search_path` from the schema script

**Found by** an independent test of commands, by a model (`cutover/public_overload_hides_function_of_role_path`).

**Symptom.** `verify --schema` finds no difference, and a default then fails on the subscriber.

**Cause.** The search for a called function ends at the likely schemas if one of them has its name.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
