# The schema script validated a constraint before the publisher's correction of the rows

**Found by** an independent test of the commands, by a model, as a lead. It was then reproduced.

**Symptom.** The backlog of a stopped subscription corrected some rows and validated a `NOT VALID` constraint. The script of `verify --schema` added it as valid, and failed at the subscriber's rows.

**Cause.** The command finds pending constraints in the change log's schema, which lacks `convalidated`.

**Fix.** For a stopped or copying subscription, each statement that validates a CHECK, foreign key or `NOT NULL` turns a violation into a warning. The constraint remains a difference, which the next script adds and `promote` refuses.

**Rejected.** Adding the flag to the change log changes a stored format. Adding the constraint as `NOT VALID` would hide wrong local rows permanently.

**Test.** "the script defers a constraint whose validation is pending" in `testbed/compat/testdata/schema_script_backlog.txt`.

**Cost.** Those statements are `DO` blocks in such a script, and a second run may be needed.
