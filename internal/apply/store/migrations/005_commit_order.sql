DROP FUNCTION IF EXISTS pgfanout.await_commit(bigint, bigint, bigint, bigint, bigint);
