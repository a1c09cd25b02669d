# DDL that a resync had skipped stopped the subscription without a remedy

**Found by** a review of the limits of `resync`, by a model.

**Symptom.** After a skipped `ADD ATTRIBUTE`, the copy stopped without repair SQL. After a skipped removal of a primary key, a valid row was a conflict whose remedy was to repair the row.

**Cause.** Only a new column added the missing fields of its type. Nothing compared the keys.

**Fix.** A table that is resynchronized or enters the slice adds the last fields that its owned types lack, also beside retired ones. A `resync` marks each primary key
that the publisher's table lacks, and a conflict with such a key has repair SQL that replaces it by a non-unique index.

**Rejected.** Dropping that key automatically. The subscriber's owner may have added it to a table without one, and no record tells the two apart.

**Test.** `testbed/compat/testdata/missed_definitions.txt`.

**Cost.** One statement for each table of a `resync`.

**Wrong guess.** A skipped `RENAME VALUE` was thought to break a later `ADD VALUE`. The copy adds the new label beside the former one. Only the reuse of the former name
stops, and its repair SQL works, as a scenario shows.

## A label's name was reused before the resync

**Symptom.** If the `resync` skipped both the rename and the reuse, the label kept its former position, and `ORDER BY` silently differed from the publisher's.

**Fix.** A type that lacks a label, but has a later one in another position, now gets the same stop. A type that has all earlier labels may have an order of its own, and continues.

**Rejected.** Following the rename. Staged rows can have the subscriber's enum, so a rename inside the copy could change them.
