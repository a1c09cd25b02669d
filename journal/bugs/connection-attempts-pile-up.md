# A relay's attempts to connect piled up behind a catalog lock

**Found by:** An independent test of histories, by a model, which once saw 75 waiting backends after 30 s.

**Symptom:** While a lock on a catalog made new sessions wait, each timed-out attempt left a backend, toward `max_connections` of the whole cluster.

**Cause:** Such a backend has no timeout and no cancel key yet, and does not read its socket.

**Fix:** The socket of a failed attempt is half-closed and watched until the server closes it. From eight such sockets on, attempts are spaced by a
quarter of the outage so far, up to 30 s. The limit ends as soon as the server closes them, or one attempt succeeds.

**Rejected:** No attempt at all from eight on, which would never find a new server behind the same address.

**Test:** `TestAttemptsBehindACatalogLockLeaveFewBackends`. Without the fix, 60 attempts left 60 backends.

**Cost:** A lock that lasts still gains two backends a minute for each relay. If a proxy keeps the dead sockets open, reconnecting can take that interval.

## The applier's attempts

An independent test of that fix, by a model, found the same on a subscriber (`ingest/applier_attempts_exhaust_subscriber_connections`), because only
the hosts of a publisher had the limiter. Each subscriber database now has one too, at the same cost. See `TestAttemptsBehindACatalogLockLeaveFewSubscriberBackends`.
