SELECT 'balance mismatch' FROM (SELECT coalesce(sum(delta), 0) AS total FROM pgbench_history) history
WHERE total <> (SELECT sum(abalance) FROM pgbench_accounts)
   OR total <> (SELECT sum(tbalance) FROM pgbench_tellers)
   OR total <> (SELECT sum(bbalance) FROM pgbench_branches);
