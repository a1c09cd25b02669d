-- A dump and restore changes a row's xmin, which then differs from recorded_xid.
ALTER TABLE pgfanout.adopted_transactions ADD recorded_xid xid;
UPDATE pgfanout.adopted_transactions SET recorded_xid = pg_catalog.pg_current_xact_id()::xid;
