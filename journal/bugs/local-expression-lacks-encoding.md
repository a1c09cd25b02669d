# A subscriber's expression with € blocked a copy from LATIN1

**Found by** a review of the encodings, by a model, and reproduced as a scenario.

**Symptom.** With `€` in a generated column, constraint, index or default of the subscriber alone, the copy stopped because the character "has no equivalent".

**Cause.** The applier reads such expressions on a connection that has the publisher's encoding. The hash of a generated column's expression also used that encoding.

**Fix.** The server returns the expressions that the applier evaluates with Unicode escapes (`sqlconn.FormatUnicodeEscapes`), and hashes their UTF-8.

**Rejected.** Changing `client_encoding` for those queries does not help, because the text becomes part of statements in the publisher's encoding.

**Test.** `testbed/compat/testdata/local_expressions.txt`.

**Cost.** One regular expression for each expression that is read. A column's name still needs an equivalent, and by reading so does an object that replicated DDL creates again or copies to a partition.
