# A copy with an enum or citext key did not resume

Found by an independent test of copies, by a model: `copies/copy_with_enum_key_does_not_resume`.

**Symptom.** It restarted, and logged that the table has no key.

**Cause.** Changed rows were read again only by keys of built-in types.

**Fix.** Enums, `citext` and `ltree` are compared by their own operators.

**Test.** `TestEnumKeyPermitsRefresh`, and `copy resumes with keys of an enum and of an extension`.

**Cost.** None.

**Open.** Keys of other user-defined types still restart. So does a key whose type is in a schema on which the relay's role lacks USAGE; an independent
test, by a model, showed that the first fix blocked that copy.

Reproductions from later independent tests, by a model: `slices/resumed_copy_needs_usage_on_schema_of_key_type`.
