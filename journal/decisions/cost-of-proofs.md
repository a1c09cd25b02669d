# The cost of proceeding only on proof

Release 0.3.0 (eb54f0b) against 6491bfd5, in three alternating runs on an otherwise idle virtual machine with 32 AMD EPYC cores:

    bin/testbed bench catchup-1 copy --skip-built-in --scale 0.5

For an ordinary owner, a `DO` block at the end of `workloads/freight/schema.sql` gave every table of `public` to a role without
privileges, on both servers. The relay and the applier were superusers. Every run ended with equal rows.

| Freight | Owner | 0.3.0 | 6491bfd5 | Medians |
|---|---|---|---|---|
| Catch-up, txn/s | Superuser | 161,895; 173,345; 162,159 | 164,282; 153,583; 172,938 | +1%; the ranges overlap |
| | Ordinary role | 179,620; 173,752; 178,254 | 118,550; 117,023; 121,881 | -33% |
| First copy, rows/s | Superuser | 1,110,668; 1,151,200; 1,237,568 | 837,788; 727,460; 900,690 | -27% |
| | Ordinary role | 491,681; 528,136; 563,420 | 409,439; 411,194; 430,547 | -22% |

The virtual cores waited for their host for 3 to 27 s in a run.

For earlier commits, the same method gave +3%, -36%, -4% and -19% (4ac25502, on a contended host), -2%, -31%, -27% and -19% (5c329ce7), +2%, -29%, -16% and -15% (b61fd61b), and no change, -30%, -14% and -44% (74ec270).

The fixes were not measured one by one. The likely causes are the confinement of an ordinary
owner's tables on both servers, and the count of each copied table. Each `bug-*.md` has the other costs of its fix.

At 74ec270, on a loaded machine, in one run each, the copy of 2,500 empty tables took 28 s instead of 17 s. The new queries for each table
share that time; a profile showed no single one.

## The general mechanisms of 0.5.0

Release 0.4.0 (10f5c061) against 2ef4f4ba, in three alternating runs on an otherwise idle virtual machine with 32 AMD EPYC cores. Freight's tables had the ordinary owner
as above; the others are a superuser's. Every run ended with equal rows. The virtual cores waited for their host for 11 to 22 s in a run, and for 68 s in the first run of 0.4.0.

    bin/testbed bench catchup-1 copy copy-large documents --skip-built-in --scale 0.5

| Measure | 0.4.0 | 2ef4f4ba | Medians |
|---|---|---|---|
| Freight catch-up, 1% two-phase, txn/s | 94,478; 113,634; 111,511 | 90,392; 91,262; 93,913 | **-18%** |
| Documents catch-up, txn/s | 69,177; 68,045; 69,007 | 64,760; 65,688; 64,739 | -6% |
| Freight decoding, txn for each CPU second of the relay | 227,838; 243,918; 257,946 | 223,548; 217,700; 232,025 | -8%; the ranges overlap |
| Freight's first copy, rows/s | 363,432; 427,015; 389,785 | 396,493; 409,203; 409,306 | +5%; the ranges overlap |
| First copy of one large table, rows/s | 1,404,942; 1,813,015; 2,230,456 | 1,989,523; 2,229,645; 1,831,663 | +10%; the ranges overlap |

The mechanisms were not measured one by one. The likely cause for freight is that every statement of an ordinary owner's table now runs in an executor.
