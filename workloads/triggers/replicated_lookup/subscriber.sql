ALTER TABLE order_lines ADD customer_id int;
CREATE FUNCTION set_customer() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    SELECT customer_id INTO NEW.customer_id FROM public.orders WHERE id = NEW.order_id;
    RETURN NEW;
END $$;
CREATE TRIGGER set_customer BEFORE INSERT ON order_lines FOR EACH ROW EXECUTE FUNCTION set_customer();
ALTER TABLE order_lines ENABLE REPLICA TRIGGER set_customer;
