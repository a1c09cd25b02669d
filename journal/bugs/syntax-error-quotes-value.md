# A syntax error quoted a column value

**Found by** an independent test of the guards, by a model, as a lead without a script.

**Symptom.** `status` and the log had the value that the subscriber could not read as a `tsquery`.

**Cause.** Quoted text was removed only from data exceptions. The input functions of `tsquery`, `tsvector`, `jsonpath` and several extensions report a syntax error.

**Fix.** It is also removed from each syntax error that does not come from the SQL parser.

**Test.** `testbed/compat/testdata/rejected_values.txt`.

**Cost.** The few other syntax errors of a writer lose their quoted names.
