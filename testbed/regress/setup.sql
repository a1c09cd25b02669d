-- The publication of all tables makes the server refuse UPDATE and DELETE without a replica identity.
CREATE SCHEMA testbed;
CREATE FUNCTION testbed.add_replica_identity() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE
  created regclass;
BEGIN
  FOR created IN
    SELECT DISTINCT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON c.oid = objid AND classid = c.tableoid
    WHERE relkind = 'r' AND relpersistence = 'p' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)
  LOOP
    EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', created);
  END LOOP;
END $$;
CREATE EVENT TRIGGER add_replica_identity ON ddl_command_end
  WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA') EXECUTE FUNCTION testbed.add_replica_identity();

-- pgoutput fails at an array of a type without a send function. The comparison ignores these bytes.
UPDATE pg_type SET typsend = 'macaddr8_send' WHERE typname = 'aclitem';
