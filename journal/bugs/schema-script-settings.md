# The script of `verify --schema` depended on the session's settings

**Found by** an independent test of privileges and secrets, by a model (`guards/schema_script_depends_on_string_setting`).

**Symptom.** With `standard_conforming_strings = off`, a pattern lost its backslash, and the text of a default ran as SQL.

**Cause.** The definitions are printed for pgfanout's settings, which the script did not set.

**Fix.** The script sets the encoding, the search path and each setting that changes how its text is parsed.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
