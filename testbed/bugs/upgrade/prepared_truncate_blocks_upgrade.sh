#!/usr/bin/env bash
# The fixed variant of ddl_during_upgrade_stops_subscription.sh, whose other variants are expected to fail.
VARIANT=truncate exec "$(dirname "$0")/ddl_during_upgrade_stops_subscription.sh"
