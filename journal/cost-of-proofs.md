# The cost of proceeding only on proof

Release 0.3.0 (eb54f0b) against b61fd61b, in three alternating runs on an otherwise idle machine with 32 AMD EPYC cores:

    bin/testbed bench catchup-1 copy --skip-built-in --scale 0.5

For an ordinary owner, a `DO` block at the end of `workloads/freight/schema.sql` gave every table of `public` to a role without
privileges, on both servers. The relay and the applier were superusers. Every run ended with equal rows.

| Freight | Owner | 0.3.0 | b61fd61b | Medians |
|---|---|---|---|---|
| Catch-up, txn/s | Superuser | 148,089; 157,352; 159,410 | 145,780; 159,923; 165,599 | +2%; the ranges overlap |
| | Ordinary role | 170,323; 155,411; 165,620 | 109,951; 117,948; 126,257 | -29% |
| First copy, rows/s | Superuser | 914,431; 1,000,268; 1,109,020 | 728,651; 836,110; 843,430 | -16% |
| | Ordinary role | 513,408; 467,755; 491,946 | 389,573; 416,136; 456,401 | -15% |

The same method gave no change, -30%, -14% and -44% for the earlier commit 74ec270.

The fixes were not measured one by one, and those after b61fd61b not at all. The likely causes are the confinement of an ordinary
owner's tables on both servers, and the count of each copied table. Each `bug-*.md` has the other costs of its fix.

At 74ec270, on a loaded machine, in one run each, the copy of 2,500 empty tables took 28 s instead of 17 s. The new queries for each table
share that time; a profile showed no single one.
