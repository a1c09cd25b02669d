# `verify --schema` and `promote` failed at a subscriber's own name

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** Both failed with "has no equivalent in encoding LATIN1" if any table, type, function or default of the subscriber had such a character.

**Cause.** The comparison read the subscriber's whole catalog in the publisher's encoding.

**Fix.** It reads both catalogs in UTF-8 if the encodings differ and both convert to that.

The test also showed that the script omitted a type which only a generated column uses. It now plans the types of those columns too.

**Test.** `commands/schema_script_fails_at_local_name.sh`.

**Cost.** Four more statements for each comparison.

**Faults of the first fix,** found by an independent test, by a model. It failed at a byte in the publisher's catalog that has no Unicode equivalent
(`commands/promote_fails_at_unconvertible_publisher_text.sh`). It then reads both catalogs in the publisher's encoding again.
