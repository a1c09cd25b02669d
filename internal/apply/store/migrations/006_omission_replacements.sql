-- The Insert message that replaces an omitted Update message, and the CopyRequired message for its table, which applies if
-- that Update never arrives.
ALTER TABLE pgfanout.omitted_deletes ADD replacement bytea, ADD copy_request bytea;

-- The missing row, by the texts of its key.
ALTER TABLE pgfanout.omitted_deletes ADD namespace text, ADD table_name text, ADD key_columns text[], ADD key_values text[];
