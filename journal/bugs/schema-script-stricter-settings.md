# The secured script of `verify --schema` failed, or stopped the applier

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/schema_script_forces_row_security_on_applier`, `adoption/schema_script_search_path_breaks_function`).

**Symptom.** A generated column's function no longer found an unqualified name, and forced row security blocked the applier.

**Cause.** The fixes for settings and row security overlooked that some statements evaluate functions, and that the applier writes
a table as its owner.

**Fix.** Such a statement gives its functions the default `search_path` for its transaction. FORCE on an ordinary owner's table
follows the promotion.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
