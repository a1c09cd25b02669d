# Functions for the recovery of a subscriber. See ../lib.sh for the exit codes and the environment.
. "$(dirname "$0")/../lib/failover.sh"

# use_ordinary_role gives table t and the subscription in pgfanout.toml to a role that cannot read files.
use_ordinary_role() {
  query_subscriber "CREATE ROLE applier LOGIN; GRANT CREATE ON DATABASE postgres TO applier" \
    "GRANT SET ON PARAMETER session_replication_role TO applier; ALTER TABLE t OWNER TO applier" || fail_setup "role applier"
  sed -i '/^\[\[subscription/,$ s/user=postgres/user=applier/' pgfanout.toml
}
grant_file_access() { query_subscriber "GRANT EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint, boolean) TO applier"; }
