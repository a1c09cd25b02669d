# Defaults of an unpublished table exhausted the relay

Found by an independent test of limits and guards, by a model: `guards/unpublished_default_exhausts_relay_memory`.

**Symptom.** 20 added columns took more than 1.5 GiB, again after each restart.

**Cause.** The mirror kept every missing value converted, and the decoder buffered each without a limit.

**Fix.** A value above 8 KiB is converted on demand. For an unpublished table it counts toward the limit for unpublished rows.

**Test.** `TestLargeDefaultsOfUnpublishedTableAreNotRetained`.

**Cost.** A value above 1 MiB is unknown if it precedes the relay's first start or is a field of a row type, so rows that need it stop with
`unknown_default`.
