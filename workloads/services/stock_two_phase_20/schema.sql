CREATE TABLE stock (sku text, site smallint, available int NOT NULL, PRIMARY KEY (sku, site));
CREATE TABLE reservations (id bigserial PRIMARY KEY, request_key uuid NOT NULL UNIQUE, sku text, quantity int);
