# The stream filter

## Problem

Every slot reads the same change log, which holds the rows of all tables. The filter runs for each slot on
each message, and a warehouse rejects eleven rows in twelve. It must also give the same output on any relay and from
any entry, and must never leave a subscriber silently different from its slice.

## Decisions

- **One state for a whole entry.** Rows are filtered by the state at their commit, not at their own LSN. A row's
  descriptor is mapped to that state by attnum, and from a partition to its root by name. The script tests compare
  every entry with the output of a filter created at that entry.
- **A column that the state lacks** was dropped later in a committed transaction, but added in a prepared one,
  whose DDL arrives with the verdict. The attnum alone cannot tell the two apart, because the last column can be the
  dropped one. Such a descriptor has two routes, chosen by the kind of entry.
- **TRUNCATE of a root passes only if it lists every source.** Trusting the root's presence in the list is wrong: a
  transaction can fill a new table, truncate the root and then attach the table.
- **A Fill of a partition created in the same entry requires a copy.** The table may have gained the column
  before it was attached, and the applier would assign its default to the whole root.
- **No automatic copy unless the table was an exact replica**, before and after the change. With `publish = 'insert'`,
  or different filters for different actions, a copy would delete the archive that the user wanted.
- **A missing publication fails at the first row, not at DROP PUBLICATION**, so that a drop followed by a create
  becomes a copy and not a stop.
- **A dropped table that is created again in a later transaction is not copied.** Remembering the name would make the
  output depend on where the stream resumed, and truncating every new table would block subscribers that do not
  have it yet. The limit is in `docs/compatibility.md`.

## Cost

`BenchmarkProcess`: transactions of three rows with nine columns. The figure includes each row's share of Begin and End.
The machine (AMD EPYC) had a load average of 20 to 33 from other work, so each cell is the range of eight alternating
runs, in ns for each row. No case allocates.

| Case | Current | With a separate skip loop |
|---|---|---|
| Table not published | 10 to 23 | 7 to 11 |
| Rejected by `integer = constant` | 17 to 31 | 13 to 31 |
| Rejected by `text = constant`, eighth column | 26 to 39 | 23 to 34 |
| Rejected by arithmetic (general evaluator) | 128 to 172 | 133 to 295 |
| One region of twelve | 15 to 32 | 13 to 29 |
| All rows | 25 to 76 | 18 to 43 |
| Column list | 43 to 84 | 45 to 102 |

The aim was a few ns for a rejected row, and it is missed. Twelve warehouses at 1,000,000 such transactions a second
would use about one core.

- The first version called `entry.ParseRow` for each row: 33 ns unpublished and 38 ns rejected. That call, which
  returns a 56-byte structure, was 36% of the profile. Reading the table ID and the tuple directly gave 16 and 24 ns
  (one run of each).
- The separate loop skipped wholly rejected transactions by offsets alone. For one region of twelve, the case that
  matters, its gain was within the noise, and it repeated the message format and the rules. It was not kept.
- Not tried: partitioning rows by the filter column once for all slots.
