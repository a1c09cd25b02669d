# A damaged spool file changed a value

**Found by:** An independent test of durability, by a model: `durability/damaged_spool_file_changes_value`,
`durability/full_relay_disk_hides_spool_failure`.

**Symptom:** A flipped bit reached the subscriber. A full disk ended the stream with "EOF".

**Cause:** The file had no checksums, and a failed write closed the connection before the error frame.

**Fix:** Each frame is checked against a checksum in memory. If a write fails, the frames are sent directly.

**Test:** `TestDamagedSpoolFileIsNotSent`, and the scripts.

**Cost:** Speed: two CRC-32C passes over each row above 4 MiB.
