# One sequencer

## Problem

The scheduler had no I/O and a simulation, but it only ordered what it was given. The decisions around it (when a batch
ends, what recovery settles, which transactions are rolled back) were made beside SQL calls, and the simulation had its own model
of them. A prepared transaction was in six collections. Eleven bugs that were planted together in that code passed the whole suite,
among them a compaction that deleted every record and a rollback that was not recorded first.

## Options

| Design | Result |
|---|---|
| Methods return lists of actions, as the scheduler's do | Not built. Most decisions depend on the result of the previous action (drain, write, classify the error), so each would be a stored continuation, and the loop that runs them would again be code outside the simulation. |
| **Sequential code that calls four interfaces** | Chosen. The simulator fails any call, before or after its effect, and runs the backends inside the calls that wait. The stream is real messages, so deferral and its reordering are simulated too. |
| One enumeration of states for a transaction | Discarded on paper. A crash separates the record from the rollback, so nearly every pair of "recorded" and "on the subscriber" occurs. The table has two fields. |

The scheduler lost its own table: it knows only the PREPAREs in flight. The stored format is unchanged, and a complete record is now
computed from the table instead of being edited beside it.

## What the simulation found

- **A livelock, in 18 of 30,000 seeds.** The verdict of a transaction that was deferred for a lock conflict requested its PREPARE
  as soon as it was read. If an earlier batch then failed, two such verdicts replaced each other's request forever. It now drains first.
- **A wrong guess in the model.** With `coalesce_resolved_prepares`, a transaction can run ahead of a PREPARE that a later session does not
  coalesce, and take its GID, slot or rows. The model called that a violation. The applier resolves it by a replay and a rollback, which the model now checks.

Writing the table showed one more: a Copy entry cleared the PREPAREs to resend at its start, and could store that before it committed.

## Planted bugs

Twelve bugs in the scheduler's output run in every test. `testdata/mutations.txt` has 32 changes of the sequencer's source. The simulation finds
all, 27 of them within 100 seeds, and the last (an unfinished rollback of an adopted transaction) at seed 1,802. 40,000 seeds take 42 s.

The simulation does not cover the SQL of the store, the planner, or the rewind of a position. Compaction's SQL has a test of its own.

## A mutation that was no bug

The mutation "the next relay continues inside the PREPAREs to resend" once removed only the test of `hasSeenNewEntry` from `GetContinuationRequest`, and survived
445,000 seeds. The simulation does reach that difference: 10,000 seeds continued 211 streams before their first new entry, 36 of them at a resent PREPARE.
Those continuations are safe. A released transaction still ends the session, and a deferred one is either requested again or has its verdict checked by
`AcceptContinuation`. The mutation now also removes the test for released transactions, and `-mutate` finds all 43 mutations, the last at seed 4,735.
