CREATE TABLE tickets (tenant_id int, id bigint, subject varchar(200) NOT NULL, description text, status varchar(16) NOT NULL CHECK (status IN ('open', 'pending', 'solved')), priority smallint, assignee_id int, tags text[], created_at timestamp NOT NULL, updated_at timestamp NOT NULL, PRIMARY KEY (tenant_id, id));
CREATE INDEX ON tickets (tenant_id, status, updated_at);
CREATE INDEX ON tickets (assignee_id) WHERE status <> 'solved';
CREATE TABLE comments (id bigserial PRIMARY KEY, tenant_id int NOT NULL, ticket_id bigint NOT NULL, body text NOT NULL, created_at timestamp NOT NULL DEFAULT now(), FOREIGN KEY (tenant_id, ticket_id) REFERENCES tickets);
CREATE INDEX ON comments (tenant_id, ticket_id);
