# A subscriber's own name that the publisher's encoding lacks stops the subscription

**Found by** an independent test of clients, by a model (`encodings/local_object_lacks_publisher_encoding`).

**Symptom.** With a LATIN1 publisher, a subscriber-only column, index or enum label named `zł` causes a conflict with SQLSTATE 22P05, which names no object.

**Cause.** The applier reads the subscriber's catalog in the publisher's encoding. Only expressions are [escaped](local-expression-lacks-encoding.md).

**Open.** No fix was built. Every query that returns a name, and every statement that uses one, would need the escapes. Converting all rows to UTF-8 in the applier instead would change each such deployment.

**Test.** That script, as an expected failure.
