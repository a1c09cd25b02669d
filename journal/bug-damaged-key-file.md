# A flipped bit in a temporary file lost an update of a resumed copy

Found by an independent test of durability, by a model: `durability/damaged_key_file_loses_update`.

**Symptom.** One of 60,000 rows kept its old value.

**Cause.** The runs of changed keys had no checksum.

**Fix.** Each key has a checksum that includes its offset. A mismatch fails the range, which is read again.

**Test.** `TestKeySetDetectsDamage` flips every bit.

**Cost.** 8 bytes for each spilled key.
