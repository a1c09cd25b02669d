INSERT INTO contacts (account_id, owner_id, first_name, last_name, email, phone, title, street, city, postal_code, country, birthday)
SELECT n / 20, n % 100, left(md5(n::text), 7), right(md5(n::text), 9), 'Contact' || n || '@example.test', '+49 30 ' || n, 'Buyer', md5(n::text), 'Berlin', n % 9000, 'DE', date '1970-01-01' + n % 12000 FROM generate_series(1, :size) n;
ANALYZE;
