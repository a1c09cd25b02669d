# A concurrent index build was discarded or came too late

**Found by.** An independent test of schema changes, by a model (`schema/concurrent_index_built_after_its_drop`,
`durability/full_subscriber_disk_omits_concurrent_index`).

**Symptom.** An index was built after its DROP and rejected a valid row. Another was left invalid after the disk had been full.

**Cause.** Later DDL ignored the queue of builds, and every error of a build counted as permanent.

**Fix.** A DROP replaces the queued build, and errors of resources and I/O are retried.

**Test.** The scenario "index that is dropped before its concurrent build has ended". The script remains the test for the full disk.

**Cost.** None.
