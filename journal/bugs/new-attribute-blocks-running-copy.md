# `ADD ATTRIBUTE` during a copy was reported as a fault of the subscriber's schema

**Found by** an independent test, by a model.

**Symptom.** The subscription was `blocked` with "malformed value of type" for a second or two, and then continued.

**Cause.** The publisher sends a composite value with the present fields, whatever the snapshot. The relay discards such rows afterwards, but the applier had already failed to convert them.

**Wrong guess.** Prepared transactions with values of the earlier type were suspected. The log showed the error before all rows were staged.

**Fix.** A malformed value first restarts the staging with a new snapshot, up to three times.

**Test.** `testbed/bugs/copies/new_attribute_blocks_running_copy.sh`.

**Cost.** A value that really is malformed is reported three attempts later.
