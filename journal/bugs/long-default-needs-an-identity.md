# A long default stopped a republished table without a key

**Found by.** An independent test of the documented exceptions, by a model (`known/long_default_stops_republished_keyless_table`).

**Symptom.** The subscription was blocked with SQLSTATE 55000.

**Cause.** The UPDATE that assigns a long value had no replica identity.

**Fix.** It gets the temporary identity of the applier's other bulk writes.

**Test.** The scenario "long default in a keyless table that the subscriber publishes".

**Cost.** None.
