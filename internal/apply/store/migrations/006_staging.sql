-- Earlier releases may have committed changes to a staging table without recording that.
UPDATE pgfanout.copy_tables SET snapshot_id = 0;
