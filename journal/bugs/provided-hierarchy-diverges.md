# A hierarchy that the operator had provided diverged from the publisher's

**Found by** `TestRandomSubscriberLayouts`, in 72 seeds.

**Symptom.** With inheritance on the subscriber, a parent kept returning the rows of a detached partition, or after a `resync` those of its last
former child. An ordinary table that gave way to a published parent was renamed, but no parent was created.

**Cause.** Only recorded tables were separated, and only a link that resembled the publisher's present ones. A parent was created only if the applier
had created one of its partitions.

**Fix.** A copy also examines the tables that it is about to claim, and a detached partition leaves its former root. `pgfanout.followed_children`
records which links have been the publisher's. Releasing the name of a parent always creates it.

**Test.** Scenarios in `testbed/compat/testdata/table_identity.txt`.

**Cost.** A new table in the store.
