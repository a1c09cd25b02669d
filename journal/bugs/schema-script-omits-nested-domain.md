# `verify --schema` missed a domain inside a composite type

**Found by** a review of the types that schema changes follow, by a model.

**Symptom.** The command succeeded although such a domain lacked its constraints on the subscriber.

**Cause.** The comparison followed only arrays and the base types of domains.

**Fix.** It also follows the fields of composite types, and the subtypes of ranges and multiranges.

**Test.** The last scenario of `testbed/compat/testdata/missed_definitions.txt`.

**Cost.** One more query of each server.
