CREATE TABLE employees (id int PRIMARY KEY, name text, salary int);
