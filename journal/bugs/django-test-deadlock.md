# The test of Django's migrations deadlocked with its own writers

**Found by** a run of CI.

**Symptom.** A migration failed with "deadlock detected" on the publisher.

**Cause.** The writers lock an order and then its customer, and a migration that drops their foreign key locked the two tables in
the opposite order. pgfanout held neither lock.

**Fix.** A migration that refers to the customers first locks the orders.

**Test.** `TestDjangoMigrations`.

**Cost.** None.
