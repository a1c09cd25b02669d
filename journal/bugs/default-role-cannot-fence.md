# A login with a default role could not fence

**Found by** an independent test of the known issues, by a model (`known/login_with_default_role_cannot_fence`).

**Symptom.** `repair` and a second applier failed with "permission denied to terminate process".

**Cause.** The default role is not a member of its login.

**Fix.** Signals and the queries of `pg_stat_activity` use the session's user.

**Test.** "a login with a default role fences its other connections" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
