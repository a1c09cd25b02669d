# Starting a fleet, and its idle cost

## Problem

Earlier profiles of 10f5c061 (not repeated) showed quadratic parsing of the configuration each second, a parse of `revocations.json` for each request, a quadratic status,
and a TLS handshake with each relay every second.

Those were fixed first, in the belief that they were the whole cause. They were not: `testbed scale subscriptions --clients 1000` on 32 idle cores then used 30 cores for three minutes,
and `status` reached no relay. Reading the code gave four more causes, which were fixed together, so their separate shares are unknown:

- Each **client** connection also parsed `revocations.json` twice a second.
- Each change of one slot compared all slots with all slots, several times, on the relay's only connection for slots.
- The 65th handshake from one address was closed, also that of `status`.
- A first copy costs seconds of CPU time on its subscriber, mostly for the schema and for new backends. With all at once, every timeout expired, and each session repeated its work.

## Decisions

- Files are read each time and compared, and parsed only after a change. A modification time would save the read, but can miss a revocation.
- First copies queue on the relay, before the applier installs anything. The queue is carried by the reports, and so needs no storage. A random delay at the start was
  rejected: it would also delay the restart of one applier, and bounds nothing if copies are long. A failed session gives up its turn, so that dead subscribers cannot fill the queue.
- The relay tells appliers to check up to four times less often. The limit is the 2 s after which `status` calls a subscription disconnected.
  Slowing only idle appliers was rejected, because `wait` needs a check that starts after it, and would take seconds in every small deployment.

## Not done

- **1,000 real appliers still do not start on one machine of 32 cores.** In one run of 5f716920, at least 708 were current at one moment, but the machine was saturated,
  hundreds alternated with `disconnected`, and the run ended after 190 s, before any load. It was not profiled. The idle cost of the running appliers and their backends is the first suspect.
- An idle applier of a small deployment runs about 40 transactions a second on its subscriber. Less than one needs checks on demand: `wait` would have to reach the applier through its stream.
- `up` still runs one process for each applier. An idle one has 16 MiB of private memory, and 7 MiB with `GOGC=20`, so 200 processes cannot fit in 1 GiB.
  One process for all needs recovery from panics at about 25 places that start goroutines, and a way to abandon an applier whose panic has left a mutex locked.
