# A multirange was merged under another collation

Found by an independent test of the decoder, by a model: `decoder/range_type_loses_collation`.

**Symptom.** `{[A,b],[C,d]}` became `{[A,d]}`.

**Cause.** The applier creates a range type without its collation, which the relay does not know.

**Fix.** A write fails unless a multirange of strings, or an array of them, prints as it was sent.

**Test.** `multirange that another collation would merge stops` in `testbed/compat/testdata/exact_values.txt`.

**Cost.** Such values are parsed twice.

Mirroring `rngcollation` would not cover different default collations. **Open.** A multirange inside a composite, and one of another subtype with its
own operator class, are not checked.
