package publisher

// A consumer's SQL functions for slots have no privilege. They ask the relay that forwards the connection, which has authenticated the consumer:
//
//  1. The function raises an INFO message with SQLSTATE SlotCallCode, whose text is a SlotCall in JSON. The relay removes that message.
//  2. The relay performs the call, and opens a connection whose application_name is the call's ID, a space, and an LSN or a SQLSTATE.
//  3. The function finds that name in pg_stat_activity, which no snapshot hides. It returns the LSN, or raises an error whose text is the
//     call's ID, which the relay replaces.

// SlotCallCode is the SQLSTATE of a SlotCall.
const SlotCallCode = "PF001"

// SlotCall is a call of one of the functions.
type SlotCall struct {
	ID          string       `json:"id"`
	Function    SlotFunction `json:"function"`
	Slot        string       `json:"slot"`
	Plugin      string       `json:"plugin"`
	IsTemporary bool         `json:"temporary"`
	IsTwoPhase  bool         `json:"two_phase"`
	LSN         string       `json:"lsn"`
}

// SlotFunction is the name of a function that precedes PostgreSQL's in a consumer's search_path.
type SlotFunction string

// The functions.
const (
	FunctionCreateSlot  SlotFunction = "pg_create_logical_replication_slot"
	FunctionDropSlot    SlotFunction = "pg_drop_replication_slot"
	FunctionAdvanceSlot SlotFunction = "pg_replication_slot_advance"
)

const (
	callRelayFunction   = ConsumerSchema + ".pgfanout_call_relay"
	createSlotFunction  = ConsumerSchema + "." + string(FunctionCreateSlot)
	dropSlotFunction    = ConsumerSchema + "." + string(FunctionDropSlot)
	advanceSlotFunction = ConsumerSchema + "." + string(FunctionAdvanceSlot)
	consumerFunctions   = createSlotFunction + ", " + dropSlotFunction + ", " + advanceSlotFunction + ", " + callRelayFunction

	functionOptions = " STRICT SET search_path = pg_catalog, pg_temp "
)

// consumerFunctionsSQL uses the parameters of PostgreSQL 18. The relay's own timeouts end a call long before the function's.
const consumerFunctionsSQL = `CREATE OR REPLACE FUNCTION ` + callRelayFunction + `(request jsonb) RETURNS pg_lsn LANGUAGE plpgsql` + functionOptions + `AS $$
	DECLARE
		call_id text := 'pgfanout ' || gen_random_uuid();
		deadline timestamptz := clock_timestamp() + interval '5 min';
		answer text;
	BEGIN
		IF coalesce(current_setting('` + ConsumerSetting + `', true), '') = '' THEN
			RAISE object_not_in_prerequisite_state USING MESSAGE = 'the functions of schema ` + ConsumerSchema + ` need a connection to the pgoutput_address of a relay';
		END IF;
		RAISE INFO USING ERRCODE = '` + SlotCallCode + `', MESSAGE = (request || jsonb_build_object('id', call_id))::text;
		WHILE answer IS NULL AND clock_timestamp() < deadline LOOP
			PERFORM pg_sleep(0.01), pg_stat_clear_snapshot();
			SELECT split_part(application_name, ' ', 3) INTO answer FROM pg_stat_activity WHERE starts_with(application_name, call_id) AND usename = session_user;
		END LOOP;
		IF answer IS NULL THEN
			RAISE connection_failure USING MESSAGE = 'the relay has not answered within 5 minutes';
		ELSIF strpos(answer, '/') = 0 THEN
			RAISE USING ERRCODE = answer, MESSAGE = call_id;
		END IF;
		RETURN answer::pg_lsn;
	END $$;
	CREATE OR REPLACE FUNCTION ` + createSlotFunction + `(slot_name name, plugin name, temporary boolean DEFAULT false, twophase boolean DEFAULT false,
		failover boolean DEFAULT false, OUT slot_name name, OUT lsn pg_lsn) LANGUAGE sql` + functionOptions + `AS $$
		SELECT $1, ` + callRelayFunction + `(jsonb_build_object('function', '` + string(FunctionCreateSlot) + `', 'slot', $1, 'plugin', $2, 'temporary', $3, 'two_phase', $4)) $$;
	CREATE OR REPLACE FUNCTION ` + dropSlotFunction + `(name) RETURNS void LANGUAGE sql` + functionOptions + `AS $$
		SELECT ` + callRelayFunction + `(jsonb_build_object('function', '` + string(FunctionDropSlot) + `', 'slot', $1)) $$;
	CREATE OR REPLACE FUNCTION ` + advanceSlotFunction + `(slot_name name, upto_lsn pg_lsn, OUT slot_name name, OUT end_lsn pg_lsn) LANGUAGE sql` + functionOptions + `AS $$
		SELECT $1, ` + callRelayFunction + `(jsonb_build_object('function', '` + string(FunctionAdvanceSlot) + `', 'slot', $1, 'lsn', $2)) $$;
	GRANT EXECUTE ON FUNCTION ` + consumerFunctions + ` TO PUBLIC`
