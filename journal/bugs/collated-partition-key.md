# A parent with a collated key could not get its primary key

Found by an independent test of limits and guards, by a model: `guards/collated_partition_key_makes_schema_script_fail`.

**Symptom.** `promote` refused, and the script of `verify --schema` failed.

**Cause.** The partition key got `COLLATE "C"`, but its column did not.

**Fix.** List and hash keys need no collation, and get none.

**Test.** `parent with a collated list key gets its primary key`.

**Cost.** None.

**Open.** A range key needs it, so its parent still lacks that constraint.
