# A large logical message exceeded the memory bound

Found by an independent test of limits and guards, by a model: `guards/logical_message_exceeds_relay_memory`.

**Symptom.** The relay held a record of 640 MiB that it does not use.

**Cause.** Every record was assembled in one buffer.

**Fix.** Of a logical message, the reader keeps the first pages and only checksums the rest.

**Test.** `TestInvalidStreamIsRefused`.

**Cost.** None.
