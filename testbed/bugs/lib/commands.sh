# Functions that the scripts of this directory share.
. "$(dirname "$0")/../lib/operator.sh"
set_up_publisher() { query_publisher "$@" >/dev/null || fail_setup "SQL on the publisher: $*"; }
set_up_subscriber() { query_subscriber "$@" >/dev/null || fail_setup "SQL on the subscriber: $*"; }
is_stopped() { has_state blocked || has_state conflict; }
# create_replica_trigger TABLE EVENTS BODY
create_replica_trigger() {
  set_up_subscriber "CREATE FUNCTION handle_$1() RETURNS trigger LANGUAGE plpgsql AS \$\$BEGIN $3; END\$\$" \
    "CREATE TRIGGER handle_$1 $2 ON $1 FOR EACH ROW EXECUTE FUNCTION handle_$1()" "ALTER TABLE $1 ENABLE REPLICA TRIGGER handle_$1"
}
