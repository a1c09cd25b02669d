# A bug script could kill another test's process

**Found by** a failed setup of `adoption/resync_after_restore_overwrites_local_column`, whose relay got SIGKILL half a second after its start, although that script sends none. So did a compiler beside the scripts.

**Cause.** The cleanup of every script signals the result of `jobs -p`, which includes jobs that have exited. With `pid_max` at 32,768, a loaded machine reused each PID
within about 20 s, also for threads. Which script sent this signal is not known. The same could explain [an applier that stayed connecting](new-applier-stays-connecting.md).

**Fix.** Each script has a PID namespace of its own.

**Test.** None for the reuse itself. All scripts run in that namespace.
