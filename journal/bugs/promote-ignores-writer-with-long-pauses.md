# `promote` does not notice a writer that pauses for over 30 s

**Found by** an independent test of the commands, by a model.

**Symptom.** A job connects and commits every 45 s. `promote` reports that the subscriber is ready for writes, and the job's next commit never arrives.

**Cause.** The command infers that the writers have stopped from a time without commits.

**No observation can prove it.** Between two runs such a job has no session, lock or transaction. The publisher and its WAL are the same whether it has been stopped or not, so any
finite wait accepts some live writer, and a refusal based on earlier commits also refuses a stopped one.

**Considered, not built.**

- A longer quiet period only moves the limit, and lengthens each cutover during which neither server takes writes.
- Refusing other sessions of the publisher misses this job, and refuses readers and the writers of other slices.
- Blocking the writers is the only proof. A lock ends with the command. A trigger, constraint or `REVOKE` needs the tables' owner, which the publisher's role need not be, and
  `default_transaction_read_only` also stops the other slices.

**Fix.** [The write fence](../decisions/write-fence.md).

**Test.** `commands/promote_ignores_writer_with_long_pauses.sh`.
