# Merged changes never reached a publication of the subscriber

**Found by** an independent test of leads, by a model (`leads/merged_changes_skip_subscriber_publication`).

**Symptom.** An INSERT that merged with its DELETE was missing from an insert-only publication on the subscriber.

**Cause.** The planner knew nothing of such publications.

**Fix.** A table that a publication without some action may contain is not merged, and its guard covers that fact.

**Test.** "a publication of the subscriber that omits deletes receives every insert" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** Such tables are written without merging.
