package sqlconn

// ConnectionCheckSQL makes the server end a statement soon after its client is gone. A server on Windows rejects the setting.
const ConnectionCheckSQL = `DO $$ BEGIN SET client_connection_check_interval = '150ms'; EXCEPTION WHEN invalid_parameter_value THEN END $$`
