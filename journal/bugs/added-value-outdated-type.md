# An added column's value was sent in a former version of its type

Found by independent tests of the decoder and of schema changes, by a model: `decoder/added_column_value_has_outdated_type`,
`schema/added_column_keeps_former_enum_label`, `schema/added_column_reverts_type_rename`.

**Symptom.** Existing rows got another enum label or shifted fields, and a type lost its new name.

**Cause.** Only rows were converted to the types at the commit. A Fill message kept the value and the type names of ADD COLUMN.

**Fix.** The value passes through the same conversion, and its descriptor has the final types.

**Test.** `added column keeps its value across a renamed label and a replaced attribute` and `added column does not undo the rename of its type` in
`testbed/compat/testdata/altered_types.txt`.

**Cost.** None.

A staged table took the value as text too. It now restarts if the type has changed since (`staged table gains a column whose label is then renamed`).
