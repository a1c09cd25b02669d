# Verify and repair misread xml with a leading newline

**Found by.** An independent test of the fixes for slices, by a model (`slices/repair_removes_leading_newline_of_xml`,
`slices/xml_with_blank_line_always_differs`).

**Symptom.** `repair` dropped the newline, and `verify` reported a correct row forever.

**Cause.** They printed the value with `xml_out`, which omits one leading newline.

**Fix.** They read such a value as a copy does.

**Test.** A scenario of `repaired_updates.txt`.

**Cost.** None.

**The same mistake in other types.** `followups/repair_changes_tsquery`, found by a model's independent test: the text of a `tsquery` lacks parentheses that equality
does not ignore. The elements of `xml[]` lost their newline, and a `jsonpath` its parentheses. `repair` now reads each column that contains these types with the copy's own
expression, and refuses the values that a copy refuses. `verify` hashes the send format of `tsquery` and `tsquery[]`, and each element of `xml[]`. The scenarios of `repaired_values.txt` show that.

**Limit.** `verify` compares a `tsquery` inside a composite type by its text, since the subscriber's field may be `text`.
