CREATE TABLE members (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, handle text NOT NULL UNIQUE, team_id int, seat int, login_count int NOT NULL, UNIQUE (team_id, seat));
