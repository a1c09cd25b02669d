# A rename to a name that the subscriber had left a view outdated

**Finder.** An independent test of clients, by a model.

**Symptom.** The subscriber had an empty column, or a label, with the new name. The subscription continued, and a view silently kept reading the former one.

**Cause.** A copy replaces such a rename, and nothing checked the readers of what stays behind.

**Fix.** If there are any, the subscription stops, and the repair SQL renames the subscriber's own column or label. The rename then follows.

**Cost.** The catalog does not show which label a view or policy uses, so any constant of the type causes that stop. A label in another object, such as a default, does not.

**Test.** `testbed/bugs/clients/rename_to_existing_*.sh`, and two scenarios of `unrecorded_columns.txt` that run the repair SQL.
