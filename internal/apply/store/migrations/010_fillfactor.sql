-- Release 0.4.0 only set a fillfactor of 10.
ALTER TABLE pgfanout.lowered_fillfactors ADD COLUMN lowered_fillfactor integer NOT NULL DEFAULT 10;
