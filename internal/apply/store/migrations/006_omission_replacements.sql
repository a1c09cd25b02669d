-- The Insert message that replaces an omitted Update message, and the CopyRequired message for its table, which applies if
-- that Update never arrives.
ALTER TABLE pgfanout.omitted_deletes ADD replacement bytea, ADD copy_request bytea;
