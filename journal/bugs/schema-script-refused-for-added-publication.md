# `verify --schema` refused a newly configured publication

**Found by** an independent test of cutovers, by a model.

**Symptom.** It reported that the publication did not exist, and advised a wait that could not succeed.

**Cause.** The new check of the backlog resolved the configured publications at the subscriber's position.

**Fix.** A subscription whose publications need a resync is compared as it is, and a publication that is missing at its position has no tables there.

**Test.** `commands/schema_script_refused_for_added_publication.sh`.

**Cost.** None.
