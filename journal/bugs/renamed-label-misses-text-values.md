# A renamed label missed values that are stored as text

**Found by.** An independent test of schema changes, by a model (`clients/label_rename_misses_text_attribute`,
`clients/label_rename_with_type_change_misses_text_column`).

**Symptom.** A text field of a composite type, or a text column whose publisher's type changed too, kept the former label.

**Cause.** A column counted as following the enum if it contained that anywhere, or if its type changed.

**Fix.** The occurrences of the enum are counted, and only a rewrite exempts a column.

**Test.** The scenario "renamed label reaches a text field and a text column whose type changes".

**Cost.** None.
