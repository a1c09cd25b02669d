# The format of values in the change log

## Problem

WAL holds values in their on-disk form. That form is private to one cluster (enum labels are OIDs,
TOAST pointers name chunks) and no SQL statement accepts it. The relay has to convert each value once,
at 2,400,000 rows a second on one core, which is 417 ns for everything done to a row.

## Options

`BenchmarkOrder` in `internal/format/datum` walks one row of freight's `orders` (nine columns, 88 bytes of
values in send format). Three runs each, on a machine that other jobs were loading; no run allocates.

| Option | ns per row | Bytes of values |
|---|---|---|
| Send format, one `Converter` call for each value | 94, 97, 99 | 88 |
| Send format, copies and byte swaps inlined by the caller (removed; see `decode-speed.md`) | 87, 96, 115 | 88 |
| Text, made from the send format | 519, 544, 562 | 94 |
| On-disk form, converted by each applier | not built | |

Text alone exceeds the budget for the row, and the subscriber would then have to parse it. The on-disk
form would move the conversion to all 14 appliers, and the initial copy cannot obtain it through SQL.
**The log holds the send format.** `COPY (FORMAT binary)` yields the same format, so copied and streamed
rows take one path. Text is derived from it where a subscriber's column has another type, and for messages.

Wrong guess: that the indirect call for each value would matter. In this benchmark the gain from
inlining is smaller than the noise.

## Where the server's own formats lose information

Every type is compared on PostgreSQL 15 to 18: bytes read with `pageinspect` must convert to the server's
send output, and the text must read back to the same value under `DateStyle = 'SQL, DMY'`,
`IntervalStyle = sql_standard` and a zone of +05:45.

- The receive functions reject what the send functions produce for an empty `tsquery`, `int2vector` and
  `oidvector` (seen on 15 and 18). `IsReceivable` sends those types, and `xml`, as text.
- The server prints `a & (b & c)` without parentheses, which is another `tsquery`, and prints the
  `jsonpath` `$ ? ((@ - $.b).abs() > 1)` without the inner ones. Both keep them here. The send format of
  `jsonpath` is that text, and SQL cannot read the stored bytes. A copy therefore parses each text again, and stops if the result differs.
- `xml_send` rewrites the XML declaration. The converter does the same; otherwise a copied row and a
  streamed old row of a table with `REPLICA IDENTITY FULL` would differ.
- No text for `money` is independent of `lc_monetary`. It is written for the C locale, which
  `TextSettings` selects, so that the stored integer is preserved.
- The largest `interval` of 15 and 16 has the bits that mean `infinity` from 17. Its text is `infinity`,
  which 15 and 16 reject.

## Encodings

Wrong guess: that `golang.org/x/text` and the server agree. Comparing every character showed that
x/text maps two characters of KOI8U, two of EUC_CN and one of EUC_JP differently, and encodes part of
JIS X 0212 in vendor rows. Those are refused. So are the C1 control characters of most ISO 8859 encodings, and
all text but ASCII in EUC_TW, EUC_JIS_2004 and MULE_INTERNAL. This affects only the places that need UTF-8;
replicated values stay in the server encoding.

## Fuzzing

`FuzzValue` (every type, both directions, 5,021,418 inputs) and `FuzzTuple` (tuples, TOAST pointers, pglz
and lz4, 3,586,095 inputs) each ran for ten minutes without a failure.
