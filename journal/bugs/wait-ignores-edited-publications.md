# `wait` succeeded directly after a publication was added to the file

**Found by:** An independent test of recovery, by a model: `wait_succeeds_after_publication_is_added_to_file`.

**Symptom:** It exited with 0 without the rows of the new publication. The delay before a relay loads a changed file widened that race to a second.

**Cause:** `wait` took the slot's progress for that of the slice in its own file.

**Fix:** It also requires that both have the same publications.

**Test:** `TestWaitFailsIfTheSlotHasOtherPublications`.

**Cost:** `wait` fails with an outdated copy of the file, and names both lists.
