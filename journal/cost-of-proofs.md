# The cost of proceeding only on proof

Release 0.3.0 (eb54f0b) against 5c329ce7, in three alternating runs on an otherwise idle machine with 32 AMD EPYC cores:

    bin/testbed bench catchup-1 copy --skip-built-in --scale 0.5

For an ordinary owner, a `DO` block at the end of `workloads/freight/schema.sql` gave every table of `public` to a role without
privileges, on both servers. The relay and the applier were superusers. Every run ended with equal rows.

| Freight | Owner | 0.3.0 | 5c329ce7 | Medians |
|---|---|---|---|---|
| Catch-up, txn/s | Superuser | 150,278; 173,464; 172,833 | 169,293; 173,576; 168,242 | -2%; the ranges overlap |
| | Ordinary role | 159,952; 178,928; 170,025 | 129,775; 116,570; 110,176 | -31% |
| First copy, rows/s | Superuser | 1,021,582; 1,247,351; 1,259,394 | 908,691; 895,118; 919,802 | -27% |
| | Ordinary role | 513,406; 558,259; 537,377 | 453,054; 420,536; 437,113 | -19% |

For earlier commits, the same method gave +2%, -29%, -16% and -15% (b61fd61b), and no change, -30%, -14% and -44% (74ec270).

The fixes were not measured one by one, and those after 5c329ce7 not at all. The likely causes are the confinement of an ordinary
owner's tables on both servers, and the count of each copied table. Each `bug-*.md` has the other costs of its fix.

At 74ec270, on a loaded machine, in one run each, the copy of 2,500 empty tables took 28 s instead of 17 s. The new queries for each table
share that time; a profile showed no single one.
