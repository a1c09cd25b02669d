# Catalog tuples whose image is not in WAL

## Problem

The mirror relied on a page image preceding each change to a catalog tuple. A promoted standby compares a page's LSN with
its own restartpoint, so it omits images that the relay never saw: if it was down or behind at the relay's first start, or if
`wal_log_hints` made it advance the LSN at a visibility record. The next DDL then lost every slot.

## Options

| Option | Result |
|---|---|
| Read each standby's WAL at the first start | Release 0.1.0; removed in 7717834. It needs the standby to be up, and no WAL has the image in the hint case. |
| Read the catalog files, or lock rows to force images | Not built. Both need privileges that the relay does not have. |
| Synthesize every raw tuple from SQL | Not built. `aclitem` has no binary form, and each checkpoint would hold the whole catalog. |
| A 10-byte summary of each tuple: its logical key and its length | Chosen. The first start reads them by `ctid`, and eviction leaves them behind. |

A DELETE needs only the key. An UPDATE omits a shared prefix and suffix, and the row store has every byte of those that the
mirror reads. The length tells whether the suffix kept its offsets. Where it moved over a stored field, or a new
variable-length value is only partly logged, the result is still `ErrMissingTuple`, never a guess.

`TestRandomDDLOnSummaries` reduces the whole cache to summaries before each statement. Long runs found one wrong assumption: an
empty stored `attmissingval` does not mean NULL, because the values of unsupported types are not loaded.

A checkpoint of release 0.1.0 has no summaries for the pages that it never cached, so the risk remains for those.
