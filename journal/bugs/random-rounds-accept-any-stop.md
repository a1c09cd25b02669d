# The random rounds accepted stops without a cause

**Found by** a review of the tests, by a model.

**Symptom.** None; the rounds could have hidden a false stop, and overwritten wrong rows with its remedy.

**Cause.** They ran `resync --table` at any stop with a known text, and skipped the comparison after any internal error of pgoutput. The copy rounds
avoided a `resync` once rows had subscriber-only values.

**Fix.** `stopCauses` requires that the named case has the statements and objects that explain its stop. Only "could not map filenumber" skips the
comparison. The copy rounds also resync between changes of keys, and fail if a value moves.

**Limit.** The causes are necessary conditions for a whole case. The hierarchy rounds still match stops by their text alone.

**Test.** `TestRandomCases` and `TestRandomCopies`. Seeds 105 to 112, with 800 cases, passed with 16 explained resyncs.

**Cost.** None.
