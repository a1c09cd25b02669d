CREATE TABLE playlist_entries (playlist_id int, position bigint, track_id int NOT NULL, PRIMARY KEY (playlist_id, position));
