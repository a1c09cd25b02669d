# A deparsed expression got another operator

**Found by.** A review of the fix for `followups/rewrite_changes_operator_of_not_valid_check`, by a model.

**Symptom.** A CHECK with `IS DISTINCT FROM` on `citext` compared as `text` after the applier had dropped and added it, if the extension was outside the role's `search_path`.
A skipped row version passed a CHECK whose operator a later one had hidden, so a conflict was missed.

**Cause.** The text was printed with the applier's `search_path`, and parsed with the user's.

**Fix.** Before a constraint or an index is suspended, the applier drops and creates it in a savepoint, and compares its operators and functions in `pg_depend`. If they differ, it stays.
A table with code tests no skipped version by a query: the versions that change a checked column are written.

**Rejected.** Adding the operator's schema to the path, which could hide other names, also inside functions.

**Test.** Two scenarios of `ddl_code.txt`.

**Cost.** A suspended constraint with a user-defined function is validated twice. Fewer versions merge in a table with code.
