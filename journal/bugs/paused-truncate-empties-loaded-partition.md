# A TRUNCATE during a copy emptied a partition that the subscriber had loaded

**Finder.** A review of the released keys, by a model.

**Symptom.** A root with a subscriber-only column awaited a copy, and the publisher truncated it. The subscriber's own partition silently lost its rows.

**Cause.** For such a column, the copy repeats the TRUNCATE as a DELETE. That preceded the check for the subscriber's own rows.

**Fix.** A check of the rows within its bound precedes that DELETE.

**Cost.** One query for each such TRUNCATE, if the table has a partition that is not accepted.

**Test.** The last scenario of `testbed/compat/testdata/released_keys.txt`.
