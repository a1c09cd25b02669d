# Verify upgraded the state under an earlier applier

**Found by.** An independent test of the operator's tools, by a model (`operator/verify_of_new_release_stops_running_applier`).

**Symptom.** A `verify` of a new release blocked a healthy applier of the previous one.

**Cause.** It fenced and migrated before any relay had answered.

**Fix.** It first requires the answer of a relay of its own release.

**Test.** The script, which needs two releases.

**Cost.** None.
