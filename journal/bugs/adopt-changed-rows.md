# `adopt --lsn` took rows with later changes as equal

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/adopt_comparison_ignores_pending_rows`).

**Symptom.** A wrong LSN passed, and an UPDATE of a TOAST value never arrived.

**Cause.** The publisher no longer has the values that such a row had at the LSN, so only its existence was compared.

**Fix.** If only the rows prove the position, each table with a later change is also copied, which writes only differences.

**Rejected.** A refusal would exclude every such adoption under load.

**Test.** The script.

**Cost.** The adoption of a restored dump under load reads those tables twice.
