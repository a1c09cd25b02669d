# The cost of proceeding only on proof

Release 0.3.0 (eb54f0b) against 4ac25502, in three alternating runs on an otherwise idle virtual machine with 32 AMD EPYC cores:

    bin/testbed bench catchup-1 copy --skip-built-in --scale 0.5

For an ordinary owner, a `DO` block at the end of `workloads/freight/schema.sql` gave every table of `public` to a role without
privileges, on both servers. The relay and the applier were superusers. Every run ended with equal rows.

| Freight | Owner | 0.3.0 | 4ac25502 | Medians |
|---|---|---|---|---|
| Catch-up, txn/s | Superuser | 154,645; 159,563; 133,069 | 158,774; 168,921; 125,300 | +3%; the ranges overlap |
| | Ordinary role | 146,289; 147,253; 130,236 | 94,119; 95,984; 92,334 | -36% |
| First copy, rows/s | Superuser | 880,174; 1,107,075; 855,665 | 848,854; 897,866; 591,534 | -4%; the ranges overlap |
| | Ordinary role | 441,825; 511,727; 432,350 | 270,289; 357,782; 376,733 | -19% |

The host was contended: the virtual cores waited for 12 to 208 s in a run, so the ranges are wide.

For earlier commits, the same method gave -2%, -31%, -27% and -19% (5c329ce7), +2%, -29%, -16% and -15% (b61fd61b), and no change, -30%, -14% and -44% (74ec270).

The fixes were not measured one by one, and those after 4ac25502 not at all. The likely causes are the confinement of an ordinary
owner's tables on both servers, and the count of each copied table. Each `bug-*.md` has the other costs of its fix.

At 74ec270, on a loaded machine, in one run each, the copy of 2,500 empty tables took 28 s instead of 17 s. The new queries for each table
share that time; a profile showed no single one.
