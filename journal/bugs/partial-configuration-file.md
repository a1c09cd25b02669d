# A relay loaded the beginning of its configuration file

**Found by:** A review of the relay, by a model.

**Symptom:** While a program rewrote the file in place, the relay lost the peers and subscriptions of its remainder. Without its peer, it marks
as lost a slot that only the peer can serve.

**Cause:** A file that ends between two tables is valid, and was used at once.

**Fix:** A changed file is used once it has stayed the same for a second. A reset and a first copy wait for that, so they get the new definition.

**Rejected:** A file lease would prove that no writer has the file open, but needs the file's owner. No check can recognize a writer that
pauses for longer between two tables; replace the file by a rename.

**Test:** `TestBeginningOfConfigurationFileIsNotLoaded`.

**Cost:** A change takes effect one second later.
