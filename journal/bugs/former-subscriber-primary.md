# A former primary of the subscriber confirmed commits

**Found by** independent tests of failovers and of the known issues, by models (`failover/running_applier_confirms_on_former_subscriber_primary`, `failover/subscriber_former_primary_with_equal_timeline`, `known/wait_accepts_former_subscriber_primary`).

**Symptom.** `wait` succeeded although the current primary lacked the commit.

**Cause.** A running applier asked the relays only about a higher timeline than its own, equal timelines counted as one host, and `wait` did not await a comparison of the hosts.

**Fix.** Every session, and a comparison each second, asks the relays and acts on the answer. A report counts for `wait` only after such a comparison. Another server on the timeline of the last written one is refused, because nothing shows which of the two is current. A random ID that is stored for each timeline tells two addresses of one server from two servers; the start time, which was tried first, refused the second address after a restart (`admission/second_address_is_taken_for_other_primary`).

**Test.** The three scripts, which fail over several servers.

**Cost.** With several hosts in `dsn`, `wait` takes up to a second longer, a session needs a relay before it starts, and a second promotion to the same timeline needs an edit of `dsn`.
