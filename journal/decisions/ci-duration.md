# The duration and reliability of CI

## Problem

`.ci/run` took 26 to 33 minutes on 32 cores, logged no durations, and had failed for reasons unrelated to the change. The goal was 15 minutes, without
dropping a test, adding a retry, or changing an assertion, a test's timeout, a seed or a workload.

An earlier analysis had sampled four cores of a busy machine. It found that 19 of the 23 tests of `testbed/compat` ran serially, that `-p` times `-parallel`
allowed 51 tests at once in other phases, and that the scripts started only after the Go tests. It estimated 74 CPU minutes for the scenarios and 78 for the scripts.
We repeated both estimates with whole runs.

## CPU time

All figures are from one run each, on a machine with a load of 30 to 100 on 32 cores. Wall times on that machine mean little, so the groups are sized by CPU time.

| Work | CPU seconds | Cores for each concurrent test |
|---|---|---|
| Lint and all builds, with empty caches and an installed linter | 1,250 | |
| `testbed/compat`, with the race detector | 5,150 | 0.95 |
| `testbed/faults`, `scale` and `history` | 460 | up to 5 |
| The other packages | 4,000 | about 0.9 |
| 687 runs of scripts | 3,450, in 7,000 s of job time | 0.5 |

The total is 7.5 minutes of 32 cores, not the five that the samples suggested. A third of it is system time.
With 22 cores for the Go tests and 16 jobs on 10 cores for the scripts, each group should need 8 to 9 minutes, after about 2 for the builds. That is a calculation; the last lines of each run have the actual durations.

The first complete run, in a fresh clone of 38c60230 with the packages installed and a warm Go cache, passed in 694 s: 33 s for the builds and linters, then 625 s for the Go tests on 24 cores
(11,421 s of CPU time) beside 659 s for the scripts on 8 (4,258 s).

## Changes

| Change | Gain by itself |
|---|---|
| Installation, lint and builds are concurrent, and precede all tests. | No compiler competes with a test. |
| `scripts/build-release` caches the earlier releases, and builds with `-trimpath`. | A repeated run of one script takes 3 s, of which 1 s or less is the runner's. The runner had compiled four releases each time, for about 230 CPU seconds, and each upgrade test its own. |
| The scripts copy an `initdb` template for each version and server index. | Not measured alone. Together with tmpfs, the earlier analysis had 83 s instead of 221 s for 46 runs, with more jobs. |
| All tests of `testbed/compat` are parallel. | The earlier analysis had 6.6 minutes on two cores for the serial ones. |
| One semaphore replaces `-p` times `-parallel`. | The load is about one test for each core throughout. |
| `Topology.GetStatus` polls with a build without the race detector, which starts in 9 ms instead of 40. | 84 CPU seconds instead of 99 for 22 scenarios. We had expected half. The poll never read the report of a race. |
| `go test` omits packages without tests. | `cmd/pgfanout` no longer compiles everything with its profile and the race detector. |
| Each script has its own session. | Linux's autogroups had given the daemons of all scripts together the share of one PostgreSQL backend. Not measured. |
| The slowest scripts start first. | A run had ended with a script of 127 s alone. |

## The semaphore

A permit is the lock of a file in `$TMPDIR`, so a crashed process releases its permits, and runs with different directories are independent. There are three ways to deadlock:

- A parent holds a permit, and its subtests wait for another. A subtest therefore inherits its ancestor's permit.
- All slots of `-parallel` belong to tests that wait for a permit, while each holder waits for a slot for its subtests. On two cores that would be common.
  The semaphore is therefore off unless `scripts/run-tests` enables it, together with a `-parallel` that is no limit.
- A holder calls `t.Parallel`, or waits for a lock of a test without a permit. Nothing can detect that, so a permit expires after five minutes.

Acquiring the permit in `SkipIfShort` was rejected, because parents call that function, and all their parallel subtests would share one permit.

## Rejected: four cores for the timing-sensitive packages

The analysis proposed to run `faults`, `scale` and `history` on four dedicated cores beside the rest. They used 5.6 cores on average with three parallel tests, so they would have starved themselves.
They now run first, alone on the cores of the Go tests, which costs about a minute.

A common pool of permits for scripts and Go tests needs weights, because a script uses half the CPU time of a test. Separate cores need none, and protect the scripts that are limited by CPU time:
`transcoded_row_exceeds_applier_memory:non_ascii` needs over 20 CPU seconds in one thread within a timeout of 60 s, and failed its setup at a load of 120.
The relay of `wide_unpublished_tables_exceed_relay_memory` needed 129 CPU seconds in several threads for a step with a timeout of 80 s, which it exceeded in three of five runs at loads of 30 to 120. In the last of them,
the relay's threads waited for a core three times as long as they ran. These scripts therefore run before the others, with half the jobs. That adds about a minute, and has not been tried on idle cores.

The limit of `go test` for a whole package stays at 45 minutes from eight cores on. Below that it grows, because `testbed/compat` alone needs 43 minutes of two cores.

## The two stalls

**`TestClaimsOfCommands`** had [an applier that stayed connecting](../bugs/new-applier-stays-connecting.md). A frozen volume of the relay reproduces that, and the applier now reports it.

**`TestHeldCopyAddsOnlyTheTablesOfDeletedPrepare`** was slow rather than hung, as far as we can reproduce it. While a transaction stays prepared, the relay stores a small advance of a slot only after a quarter of that transaction's age.
The test awaited 16 such writes in a row, each of which could multiply the age by 1.25, so any early delay was amplified. A pause of 30 s after the PREPARE extended that part of the test from about 25 s to about 385 s, in one run each.
`passRetentionLimits` now awaits the appliers' reports, and the stored position within the 256 KiB that the relay writes at once. The whole test takes 11 s, or 63 s with the pause. Its assertions are unchanged.

## Other dependence on timing

- The step `start` races the relay against the applier. All scenarios that forbid the resulting log line [already use `start_relay`](../bugs/scenario-starts-applier-before-relay.md).
- The tests of `testbed/history` keep their recording after a failure.
- We kept the scripts' calls of `sleep`. In those that we read, the duration is the trigger, or lets a wrong action happen, or awaits something that no command shows. None has failed a run.
- A failed setup fails the run. None of 687 setups failed in a whole run at a load of up to 70.
- An unexpected pass does not fail the run. Two open scripts passed in that run: one depends on a race, and the other on a peak of memory.
- `TestTransactionThatSurvivesAFailoverCommitsUnreplaced` killed the applier within one poll of a base backup's end. The recorded LSN then preceded the standby's first WAL segment, so the applier lacked
  its proof, and prepared the transaction again, as P3 allows. With the monitor's first record delayed by 5 s, both subtests failed in that way. The test now awaits that record, and passed 3 of 3 runs with the delay.
  Our first guess, a lock conflict after the first copy, came from the log line of the rollback, which names locks for every cause.

## A more sensitive race detector

A scenario failed once with [a data race](../bugs/connection-state-race.md). Go's detector reports only accesses without any order between them, and it counts two things as order that the applier does not rely on:
every write to a socket precedes every later read of any socket, and `sync.Pool` orders the users of a reused object. A goroutine that runs queries is therefore ordered after almost everything.

`GOFLAGS=-overlay=FILE` replaces files of the standard library for the tests and for the daemons that they build:

| File | Change |
|---|---|
| `syscall/syscall_unix.go` | Delete the lines that pass `&ioSync` to package `race`. |
| `sync/pool.go` | Make `Put` discard every object, instead of one in four. |
| `net/net.go`, optionally | Sleep for up to 150 ms in one of 100 calls of `Read` and `Write`. |

The scenario passed 2 of 2 runs without the overlay, and failed 3 of 3 with its first two changes. After the fix, about 230 scenarios ran with all three changes without a report.
CI does not use the overlay, because it depends on the source of one Go release.

## Delayed daemons

A race in a test usually assumes that a daemon is faster than the test. We therefore ran the tests without the race detector, and with an overlay of `net/net.go` that delays only the daemons, by up to 250 ms
in one of 60 reads and writes. One run each of `internal/apply`, `copier`, `lease`, `relay`, `cli`, `cli/status`, `majorupgradetest` and `upgradetest` had two failures:

- The case `downstream slot` of `TestUpgrade` took its digest of the schema `pgfanout` before the previous release had dropped its staging tables. It now awaits that drop.
  With the drop delayed by 3 s, it failed without the wait, and passed with it.
- In `TestDDLPassesQueriesWithAnotherLockOrder`, the server's `deadlock_timeout` of 1 s canceled the reader before the applier had released its locks. That is the real-time behavior under test, so the test is unchanged.

One run of `testbed/compat`, `manualtest`, `cli/verify` and `cli/check` had two more:

- A scenario met [a defect of automatic copies](../bugs/automatic-copy-precedes-deferred-prepare.md).
- The scenario "schema comparison is harmless beside pending renames" exceeded its `wait --timeout 5s` for two copies. Without the delays, and with the race detector, that step took less than 2 s in five runs, so it is unchanged.

`FuzzReader` had once failed with its output lost. It passed 60 runs with the race detector, and we found no cause by reading.

## One library for the scripts

The 21 libraries defined 37 functions more than once. Equal definitions were merged. Where only a timeout differed, it became an argument. Where the meaning differed,
as in whether `lost` is an acceptable stop, each meaning got its own name. The six comparisons of rows became the strictest one. Bash continues after an undefined function, so a
script could have lost its assertion unnoticed; such a call now fails the setup.

## A slot of the other relay

`TestSecondBootstrapSkipsNoWrite` failed in one run of CI. It gives two running relays their first `pgoutput_address`, creates a slot, kills the second relay, and streams from the first.
By the logs, the second relay had created the slot, and the publisher shut down 0.7 s later. The first relay had no annotated LSN at or below that slot, and correctly refused it.
The test now creates the slot through the first relay, which waits for its own annotations. The assertions are unchanged. The timing was not forced.
