# Configuration file and operator commands

## Errors in the file

The TOML library's strict mode names an unknown key, but it matches keys without regard to case, gives
no line for a value that decodes but is wrong, and its excerpt of the source can show a password. The
file is therefore parsed twice: once to index each key's line and check names and value types against
the structure's tags, and once to decode. The driver's error for a malformed DSN is never printed,
because its redaction depends on the syntax that has just failed.

Of 26 mechanical variants of the sample file (encodings, line ends, pasted text, other scripts in a
name), 13 loaded identically, none was misread, and 13 were rejected. One rejection was misleading: a
no-break space was reported as its first byte, "U+00C2". It is now named as a character. Ten minutes of
fuzzing (4.5 million inputs) found nothing.

## `--create-tables` reads the publisher

An applier normally has no publisher credentials, so the first idea was to build tables from the
descriptors in its stream. They lack `NOT NULL`, the order of key columns, the primary key under
`REPLICA IDENTITY FULL`, the sort order of enum labels and the owning extension. Adding those to the
catalog mirror would put a set-up convenience on the replication path. The flag reads the publisher by
SQL instead, and `check` prints the same statements for a machine that may not.

Creating a missing table is unsafe after the first copy: a table that someone dropped would return
empty and then receive only new changes, while the subscription reports `streaming`. The flag therefore
requests a copy of each table before it creates it.

## `wait` commits an empty transaction

`pg_current_wal_insert_lsn()` can lie after a page header, where no record ends, and can be ahead of the
flushed WAL. On an idle publisher a subscriber would not reach it. The flush position instead omits
asynchronous commits. `wait` reads the insert position and takes an XID in the same statement, so a
commit record follows.

## Running the manual

A test extracts the code blocks of the README and the runbook and runs them in bash, the quick start
with the binary from the release archive. Its first runs found two defects that the package tests had
not: `check` ran SQL on a physical replication connection, and the applier's
`CREATE SCHEMA IF NOT EXISTS` needed a privilege that the documented role lacks.

The alert rules were loaded into Prometheus beside a relay and an applier: all nine evaluated without
error, the conflict rule became pending and the lost-slot rule fired. The other seven were not made to fire.
