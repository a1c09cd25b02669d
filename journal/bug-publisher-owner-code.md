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

**Rejected or open:** `RESET ROLE` undoes `SET ROLE`. The owner's function alone fails under `FORCE ROW LEVEL SECURITY`. For a role that
cannot become the owner, an index that is created between the check and the plan of a range is missed.
