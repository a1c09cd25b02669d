# The schema script added a domain's constraint without its name

**Found by:** An independent test of the operator's procedures, by a model: `schema_script_renames_domain_constraint`.

**Symptom:** After the publisher had replaced the constraint with a wider one, a valid row was a conflict.

**Cause:** The script of `verify --schema` let the server choose the name, and the applier drops a constraint by its name.

**Fix:** The script uses the publisher's name, and replaces another definition of that name, as it does for a table.

**Test:** "a domain's constraint from the script is dropped with the publisher's" in `schema_script.txt`.

**Cost:** None. A constraint from an earlier script keeps its name.
