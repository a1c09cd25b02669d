# A flipped bit in a temporary file lost an update of a resumed copy

Found by an independent test of durability, by a model: `durability/damaged_key_file_loses_update`.

**Symptom.** One of 60,000 rows kept its old value.

**Cause.** The runs of changed keys had no checksum.

**Fix.** Each key has a checksum that includes its offset. A mismatch fails the range, which is read again.

**Test.** `TestKeySetDetectsDamage` flips every bit.

**Cost.** 8 bytes for each spilled key.

**The same mistake in `verify`,** which that test found by reading: a damaged key in its file of candidates names another row, and so can hide a difference.
Each key now has a checksum, and a mismatch fails the command (`TestKeyFileDetectsDamage`). It was shown on the file alone, not with servers.
