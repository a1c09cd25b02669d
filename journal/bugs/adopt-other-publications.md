# `adopt` ignored the relay's publications

**Found by** an independent test of the operator's tools, by a model (`tools/adopt_ignores_publications_of_relay`).

**Symptom.** With two copies of the configuration, the changes of one publication stopped arriving after the adoption.

**Cause.** The command checked its own file, but the slot is created from the relay's.

**Fix.** The relay returns its publications, and `adopt` refuses a difference before it stops the built-in subscription.

**Test.** `TestAdoptRefusesOtherPublicationsThanTheRelays`.

**Cost.** A field in the protocol.
