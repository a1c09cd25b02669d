# Following a sequence undid the subscriber's own `nextval`

**Found by** a developer's reading of the leads of an independent test, by a model.

**Symptom.** A local writer that shares a sequence with the publisher's keys received a value twice.

**Cause.** One statement read `last_value` and called `setval`. Their lock admits `nextval`, which could pass the publisher's value in between.

**Fix.** A value within 1,000 steps is reached by `nextval`, which only moves forward.

**Rejected.** No lock excludes `nextval` without the sequence's ownership, and `ALTER SEQUENCE` would block the writers every second.
A farther value still uses `setval`, so the race remains if local sessions take over 1,000 values between two steps of that one statement.

**Test.** `TestConcurrentNextvalIsNotReverted`, which failed in 5 of 5 runs without the fix.

**Cost.** Up to 1,000 calls of `nextval` a second for each sequence that moves; not measured.
