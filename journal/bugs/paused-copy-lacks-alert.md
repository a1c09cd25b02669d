# A stream that was paused for a copy fired no alert

**Found by:** An independent test of the freight deployment, by a model: `freight/paused_copy_fires_no_lag_alert`.

**Symptom:** No commit arrived, and no alert was pending.

**Cause:** The rule for lag required the state `streaming`.

**Fix:** It also covers `copying`.

**Test:** The script, which runs the alert rules.

**Cost:** None.
