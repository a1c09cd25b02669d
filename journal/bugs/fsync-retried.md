# A failed fsync of a row file was retried

**Found by:** An independent test of durability, by a model: `durability/failed_row_file_sync_is_retried`.

**Symptom:** A row file had zeros in place of rows, and the slot was lost.

**Cause:** The checkpoint's fsync consumed the error, and the log's fsync of the same inode then succeeded.

**Fix:** A failed checkpoint stops the log, whose unsynced end is decoded again.

**Test:** The script, which needs a thinly provisioned volume.

**Cost:** None.

**The same mistake in the manifest,** from a lead of that test: `Open` synced the valid copy without writing it, which does nothing after a failed
fsync. It then deleted segments that the older copy on the disk still named, so a power loss before the next write lost the log. It now writes both
copies (`TestManifestIsWrittenAgainAfterFailedSync`, on a simulated page cache).
