package faults

import (
	"context"
	"fmt"

	"pgfanout/testbed/topology"
)

// triggersSQL gives a subscriber's tables to an ordinary role, with triggers whose transactions share batches.
const triggersSQL = `;CREATE ROLE application; GRANT USAGE, CREATE ON SCHEMA history TO application;
CREATE SCHEMA audit AUTHORIZATION application CREATE TABLE counter_changes (number bigserial, id integer, old_value bigint, new_value bigint, changed_at timestamptz DEFAULT clock_timestamp(),
	xid xid8 DEFAULT history.get_local_xid(random()));
CREATE FUNCTION audit.record_change() RETURNS trigger LANGUAGE plpgsql AS
	'BEGIN INSERT INTO audit.counter_changes (id, old_value, new_value) VALUES (NEW.id, OLD.value, NEW.value); RETURN NULL; END';
CREATE FUNCTION audit.keep_balance() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.balance + 0; RETURN NEW; END';
CREATE TRIGGER record_change AFTER UPDATE ON history.counter FOR EACH ROW EXECUTE FUNCTION audit.record_change();
CREATE TRIGGER keep_balance BEFORE UPDATE ON history.account FOR EACH ROW EXECUTE FUNCTION audit.keep_balance();
ALTER TABLE history.counter ENABLE REPLICA TRIGGER record_change, OWNER TO application;
ALTER TABLE history.account ENABLE REPLICA TRIGGER keep_balance, OWNER TO application;
ALTER TABLE history.document OWNER TO application; ALTER TABLE history.bulk OWNER TO application; ALTER TABLE history.tag OWNER TO application`

func (o *Options) getTriggersSQL(subscriberName string) string {
	if !o.hasFeature(FeatureTriggers) || subscriberName != listSubscriptions(*o)[region1Index].Name {
		return ""
	}
	return triggersSQL
}

// checkTriggerCalls requires one call for each increment of a counter that no copy has delivered.
func (c *campaign) checkTriggerCalls(ctx context.Context) error {
	if !c.options.hasFeature(FeatureTriggers) {
		return nil
	}
	counts, err := topology.QueryValue[[]int](ctx, c.Subscribers[region1Index].GetDSN(), `SELECT ARRAY[count(*), count(*) FILTER (WHERE new_value <> old_value + 1)]
		FROM audit.counter_changes WHERE xid::xid::text::bigint <> ALL (history.list_copy_xids())`)
	if err == nil && (counts[0] == 0 || counts[1] > 0) {
		err = fmt.Errorf("calls of the trigger on history.counter: expected one for each increment, actual %d, of which %d have another difference than 1", counts[0], counts[1])
	}
	return err
}
