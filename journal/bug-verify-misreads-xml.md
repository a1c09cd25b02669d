# Verify and repair misread xml with a leading newline

**Found by.** An independent test of the fixes for slices, by a model (`slices/repair_removes_leading_newline_of_xml`,
`slices/xml_with_blank_line_always_differs`).

**Symptom.** `repair` dropped the newline, and `verify` reported a correct row forever.

**Cause.** They printed the value with `xml_out`, which omits one leading newline.

**Fix.** They read such a value as a copy does.

**Test.** A scenario of `repaired_updates.txt`.

**Cost.** None.

**Open.** `followups/repair_changes_tsquery`, found by a model's independent test: `repair` writes the text of a `tsquery`, which lacks parentheses that equality
does not ignore. Nothing was tried.
