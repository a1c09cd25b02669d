-- The Insert message that replaces an omitted Update message.
ALTER TABLE pgfanout.omitted_deletes ADD replacement bytea;
