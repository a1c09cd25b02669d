# Functions that the scripts of this directory share.
. "$(dirname "$0")/../lib/operator.sh"
is_relay_streaming() { [ "$("$PGFANOUT" status --json | jq -r '.relays[0].state')" = streaming ]; }
