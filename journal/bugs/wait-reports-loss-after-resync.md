# `wait` advised the resync that had just succeeded

**Found by** an independent test of cutovers, by a model.

**Symptom.** After the resync of an emptied subscriber, `wait` exited with 3 at once.

**Cause.** The applier's last report had no generation, so its loss counted for the new slot.

**Fix.** In its first 5 s, a wait outlasts the reported loss of a slot that awaits its copy.

**Rejected.** Outlasting every reported loss: the applier of a dropped subscription exits meanwhile, and the wait would never end.

**Test.** `commands/wait_reports_loss_after_resync_of_empty_database.sh`.

**Cost.** None.
