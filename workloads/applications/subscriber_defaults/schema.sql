CREATE TABLE invoices (id int PRIMARY KEY, customer_id int NOT NULL, total numeric(12,2) NOT NULL, state varchar(10));
