# A copy ran a table owner's function as the relay's role

**Found by:** An independent test of guards, by a model: `guards/copy_runs_publisher_owner_function`.

**Symptom:** An ordinary role's index predicate ran as a superuser.

**Cause:** The planner evaluates the constant parts of index, statistics and partition key expressions as the current user.

**Fix:** `publisher.Confinement` decides by ownership. It reads through a temporary view, from a `SECURITY DEFINER` function of the owner,
and rolls both back. A role that cannot become the owner refuses only a table with such a function.

**Test:** `TestOwnerCodeRunsAsOwner`, which also runs the remedy.

**Cost:** Speed: each confined range uses an XID and writes catalog rows that are rolled back; availability: a relay role that is no
superuser needs membership in the owner of a table with such a function.

A `COPY` of 3 million rows of four columns to `/dev/null` took 1.2 to 1.4 s directly, and 2.5 to 2.6 s through the function (PostgreSQL 18, three
alternating runs on a busy machine). The backend used 3.5 MiB of private memory afterwards.

**Rejected or open:** `RESET ROLE` undoes `SET ROLE`. The owner's function alone fails under `FORCE ROW LEVEL SECURITY`.

## An index that is created between the check and the plan

`new_index_runs_owner_function` shows it. It affects only the queries that are not confined although their table's owner is less privileged.

**Fixed** for a superuser from PostgreSQL 17: an `ALWAYS` or `REPLICA` event trigger no longer prevents the confinement, because `event_triggers = off`
disables it. See `TestSuperuserIsConfinedBesideEventTrigger`.

**Open** for a role that lacks the grants to confine a query, and for such a trigger before 17. No check can be final there. The planner reads the current
indexes and statistics objects, and only a lock of at least `SHARE UPDATE EXCLUSIVE` excludes `CREATE STATISTICS`, which a role with only `SELECT` cannot take.
A second check after the lock would pass the script, but an owner who creates and drops a statistics object in a loop would still win. Refusing all such
tables would stop the documented role. The grants close the gap.

**Fixed** for the role of the present manual, which is a member of `pgfanout_confined`. That role has no privileges, and replaces every owner that the
relay's role cannot become, so the relay needs no write access to the tables. See `TestLaterOwnerCodeRunsAsUnprivilegedRole`. Such a relay has the cost
above for every table of another owner. The script keeps the role of 0.3.0, for which the gap remains until that grant is made.

**Rejected** for that role: `pg_read_all_data` as the replacement would pass the script, but the function could still read every table. `COPY table TO`
plans nothing, but has no block ranges, row filters or key lookups. The locks that `PREPARE` takes without a privilege do not exclude `CREATE STATISTICS`.
