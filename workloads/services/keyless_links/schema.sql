CREATE TABLE item_labels (item_id int NOT NULL, label text NOT NULL, weight real);
CREATE INDEX ON item_labels (item_id);
ALTER TABLE item_labels REPLICA IDENTITY FULL;
