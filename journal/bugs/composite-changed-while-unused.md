# A composite type that had changed while unused stopped without repair SQL

**Found by** an independent test of clients, by a model (`definitions/renamed_attribute_blocks_first_use_of_type`).

**Symptom.** The first or a returning column of the type stopped, because `pair` "would round or truncate" values of `pair`. So did an exchange of two field names in one transaction.

**Cause.** The stream omits the DDL of an unused type. The applier renamed a field only to a free name, and the refusal of a column had no repair SQL.

**Fix.** Fields exchange their names if the subscriber has the former ones in their order. Any other difference between composite types of one name gets `ALTER TYPE` as repair SQL.
A new column gets no default that its type would reject first.

**Rejected.** Running that SQL automatically. Without a record, the difference may be the subscriber's own, and a replaced field loses its values in every column.

**Test.** That script, and `unused_composites.txt`, which runs the repair SQL.

**Cost.** None.
