# An interval changed between finite and infinite across PostgreSQL 17

Found by independent tests of the decoder and of the known limits, by a model: `decoder/infinite_interval_becomes_finite`,
`known/largest_interval_becomes_infinity`.

**Symptom.** `infinity` became 178956970 years on 16, and the largest interval of 16 became `infinity` on 18.

**Cause.** Both have the same bits, which were sent unchecked.

**Fix.** Those bits always mean infinity in a stream. The relay refuses them from a publisher before 17, and the applier for a subscriber before 17.

**Test.** `infinite interval stops an older subscriber` and `largest interval of an older publisher stops a copy and the stream` in
`testbed/compat/testdata/exact_values.txt`.

**Cost.** The two extreme values also stop between two older servers.
