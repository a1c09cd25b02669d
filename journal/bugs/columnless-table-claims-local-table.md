# A table without columns claimed a local table

**Found by** an independent test of the guards, by a model (`guards/columnless_table_claims_local_table`).

**Symptom.** Under `FOR ALL TABLES`, any role could create a table without columns, take over the subscriber's empty table of that name, and later
truncate it.

**Cause.** The claim was refused only if the local table lacked published columns. Any number of further columns counted as subscriber-only.

**Fix.** At least half of the local table's columns must be published ones, unless a publication names the table or an operator hands it over.

**Test.** The scenario "new table does not claim a local one whose columns it mostly lacks".

**Cost.** A prepared table that has mostly subscriber-only columns needs `resync --table`.
