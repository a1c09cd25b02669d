# Evaluating row filters outside PostgreSQL

## Problem

A publication's WHERE clause may call any immutable built-in function. The relay has only the stored node tree, and a
subscriber hours behind needs the filter of that time. A result that differs from PostgreSQL's is a silent wrong answer.

## Options

- **Ask the publisher for each row.** Exact, but it moves the cost back to the publisher and stops subscribers while
  the publisher is down. Not built.
- **Evaluate the node tree, and refuse the rest.** Chosen.

Function OIDs are not typed by hand. Code registers signatures such as `+(date,integer)`, and a test derives
`functions.txt` (369 functions) from `pg_proc` and requires the same table on 15, 16, 17 and 18.

Expressions become closures. A filter that only compares one column with constants also becomes a test of that
column's bytes: 17 to 31 ns for a rejected row, against 128 to 172 ns for a division and a comparison in the general
evaluator (`stream-filter.md`). Numeric comparison works on the send format; numeric arithmetic uses `math/big` and allocates.

## Collations

Equality is bytewise, since every collation allowed in a filter is deterministic. Ordering under libc and ICU depends
on the library's version, so it is refused. Refusing case conversion of all non-ASCII text would stop a subscription at
the first accented name. It is instead allowed for blocks with a one-to-one mapping, and `TestCaseMapping` compares every
such character with libc, ICU and the builtin provider.

## Evidence

`TestAgainstServer` publishes a random expression, reads its node tree, and compares the value on 40 rows with the
server's, bit for bit. It compares values of every type, not only truth, because most wrong digits would not change a comparison.

With `-seed 8 -expressions 3000`, 48,000 expressions ran in 16 databases on four versions with no difference: 1,781,169
equal values, 117,571 errors on both sides, 15,820 values reported as unsupported, and 136 expressions refused for their collation.

Ten minutes of fuzzing each found nothing: `FuzzParse` 17.0 million inputs, `FuzzEvaluate` 10.0 million, `FuzzProcess` 6.7 million.

- The differential test found one defect: the cast from `character` to `varchar` calls a function declared to return `text`, and the check
  of result types refused it.
- The planner folds `x AND false` and a strict function of NULL, which removes an error in `x`. The relay does not, so it
  may stop where PostgreSQL would not. The generator avoids those forms.
- The builds of 15 and 16 used here lack ICU, so ICU was compared on 17 and 18 only. The only libc locales were `C` and `C.UTF-8`.
