# A dropped publication delivered nothing, and the state was `streaming`

Found by an independent test of the decoder, by a model: `decoder/missing_publication_goes_unnoticed`.

**Symptom.** After `DROP PUBLICATION` and then `ADD COLUMN`, or after a `skip` of the transaction that stopped, no commit arrived, and `status` and
`wait` exited with 0.

**Cause.** The change log omits the commits of unpublished tables, except for one message after the removal of a publication. A Fill message or the
skipped row used that up, and heartbeats then advanced the position.

**Fix.** Only a row change uses up the exception. Independently, a stream omits heartbeats while one of its publications is missing. If the
publication is still missing at the end of the log after 5 s, or at the start of a stream, no further transaction passes and the stream is refused.

**Test.** `testbed/compat/testdata/missing_publications.txt`.

**Cost.** A missing publication now blocks its subscriptions even if no row changes. That stop ends by itself when it exists again.

Marking every omitted commit in the log was rejected: the decoder does not know whether any subscription uses a dropped publication, so it would have
to mark them forever.
