# DROP INDEX CONCURRENTLY after a failover lost every slot

Found by an independent test of the known limits, by a model: `known/drop_invalid_index_after_failover_loses_slots`.

**Symptom.** The reason wrongly named `full_page_writes`.

**Cause.** The mirror could not infer an update of a summarized tuple whose prefix covers all of it.

**Fix.** An update of equal length without new bytes changes nothing.

**Test.** The script, which fails a publisher over with its checkpointer paused.

**Cost.** None.
