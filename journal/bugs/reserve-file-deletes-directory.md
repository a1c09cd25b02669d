# A relay deleted a foreign directory named reserve

**Found by** an independent test of clients, by a model.

**Symptom.** On a full disk, the relay deleted a user's `reserve/` in its data directory.

**Cause.** The file that reserves space for the metadata had that name, which `CheckOwnership` did not examine.

**Fix.** The file is `pgfanout.reserve`. A refusal would not have protected a directory that an earlier release already uses.

**Test.** `TestLimitFloorKeepsForeignDirectoryNamedReserve`.

**Cost.** The 64 KiB file `reserve` of an unreleased build stays.
