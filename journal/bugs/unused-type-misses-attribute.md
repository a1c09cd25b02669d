# A composite type missed an attribute while it was outside the slice

**Found by.** An independent test of applications, by a model (`unused_type_misses_changes`).

**Symptom.** `ADD COLUMN` with a default of that type stopped with "malformed record literal", and so did its repair SQL.

**Cause.** The stream omits the changes of a type that no published column uses, and the applier took the subscriber's type by its name.

**Fix.** Before a column gets a composite type of the subscription, the applier adds the publisher's last attributes if the type has exactly the others.

**Rejected.** Adding every missing name, which would take a renamed attribute for a new one. Such a type still stops the subscription.

**Test.** `entering_objects.txt`.

**Cost.** None.
