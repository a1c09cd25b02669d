# A new partition blocked if its key is an array of a domain

**Found by** an independent review of the last fixes, by a model (`review/partition_bound_of_domain_array_blocks`).

**Symptom.** The domain's function did not find an unqualified name.

**Cause.** `ATTACH PARTITION` got the user's `search_path` only if the key itself is a domain.

**Fix.** It also gets it for every type that can contain one.

**Test.** The script.

**Cost.** None.
