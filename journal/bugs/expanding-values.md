# A few bytes of jsonb stalled the relay, and a nested composite exhausted the applier

Found by independent tests of limits, by a model: `known/expanding_jsonb_stalls_other_subscriptions`,
`guards/nested_composite_exhausts_applier_memory`.

**Symptom.** 200 kB of numbers such as 1e131071 became gigabytes in the shared decoder. A text within 35 composite types doubled its quotes at each
level.

**Cause.** Only the size of a whole row was limited.

**Fix.** The text of a `jsonb` or `jsonpath` value may have 4 KiB and 100 times its stored size, and that of a nested container 32 MiB or 64 times its
size. Beyond that its subscriptions stop.

**Test.** `values whose text is out of proportion stop` in `testbed/compat/testdata/exact_values.txt`.

**Cost.** A JSON number with an exponent above about 5,000 stops the stream, and arrives by `resync --table`.
