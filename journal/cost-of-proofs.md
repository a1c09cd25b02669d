# The cost of proceeding only on proof

Release 0.3.0 (eb54f0b) against 74ec270, in three alternating runs on an otherwise idle machine with 32 AMD EPYC cores:

    bin/testbed bench catchup-1 copy --skip-built-in --scale 0.5

For an ordinary owner, a `DO` block at the end of `workloads/freight/schema.sql` gave every table of `public` to a role without
privileges, on both servers. The relay and the applier were superusers. Every run ended with equal rows.

| Freight | Owner | 0.3.0 | 74ec270 | Medians |
|---|---|---|---|---|
| Catch-up, txn/s | Superuser | 149,257; 175,222; 162,525 | 164,463; 172,826; 149,521 | Within the range |
| | Ordinary role | 170,181; 168,598; 148,088 | 118,135; 121,421; 115,614 | -30% |
| First copy, rows/s | Superuser | 1,074,414; 1,172,868; 1,143,219 | 1,017,086; 979,358; 926,243 | -14% |
| | Ordinary role | 515,333; 553,530; 492,657 | 291,768; 281,014; 287,957 | -44% |

The fixes were not measured one by one, and those after 74ec270 not at all. The likely causes are the confinement of an ordinary
owner's tables on both servers, and the count of each copied table. Each `bug-*.md` has the other costs of its fix.

On a loaded machine, in one run each, the copy of 2,500 empty tables took 28 s instead of 17 s. The new queries for each table
share that time; a profile showed no single one.
