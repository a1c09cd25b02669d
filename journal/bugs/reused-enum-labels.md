# Reused enum labels sorted or labelled rows wrongly

**Found by.** An independent test of schema changes, by a model (`schema/exchanged_enum_labels_sort_differently`,
`clients/early_label_renames_mislabel_rows`).

**Symptom.** Exchanged labels kept their former order. If the subscriber reused a label's name first, the rows in between had the wrong label.

**Cause.** Names alone decided whether a rename was still needed.

**Fix.** An exchange follows if the labels have the publisher's former order. A reuse that the subscriber already has causes a copy.

**Test.** Two scenarios of `shared_definitions.txt`.

**Cost.** A copy after an operator has reused a label.
