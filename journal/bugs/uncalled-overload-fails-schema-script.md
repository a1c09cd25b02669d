# An overload that nothing calls fails the schema script

**Found by** an independent test of regressions, by a model.

**Symptom.** A default calls `format_code(int)` in `public`. Another role's `search_path` has an unrelated `format_code(int, int)` that depends on an unpublished table.
The script of `verify --schema` fails at that function or cannot create it, and `promote` refuses. `--ignore-schema` works. Before commit 0eee2edb the script was complete.

**Cause.** `selectOtherOverloads` adds each overload in the path of any role, whatever its number of arguments. `listCallees` omits only those with an uncreatable argument type.

**Status.** Open.

**Test.** `testbed/bugs/commands/uncalled_overload_fails_schema_script.sh`.
