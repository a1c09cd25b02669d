# The copy of many wide tables exceeds the applier's memory

**Found by** a rerun of the earlier reproductions, by a model (`guards/copy_of_many_wide_tables_exceeds_applier_memory`).

**Symptom.** With 1,000 empty tables of 60 columns, the peak was 254 to 271 MiB in four runs on a loaded machine, against the documented 256. At d02909d7 it was 253 and 259.

**Cause.** Not located. The collector's limit is 160 MiB, so the live heap is probably that large.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
