# A text column kept the former attributes of a composite type

Found by an independent test of schema changes (`attribute_change_misses_text_column`), by a model.

**Symptom.** A position meant another attribute in old rows than in new ones.

**Cause.** Only a renamed label caused a copy of a column of another type.

**Fix.** So does an added or dropped attribute.

**Test.** `text column follows the attributes of a composite type`.

**Cost.** That copy.
