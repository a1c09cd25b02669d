# Alert rules for pgfanout. Scrape the metrics_address of every relay and applier with job="pgfanout".
# Each relay reports every slot, but only one receives an applier's reports, so the rules aggregate
# over relays. With several publishers, add the label that distinguishes them to each "by" and "on".
groups:
  - name: pgfanout
    rules:
      # A relay that receives no WAL keeps its last view of the slots, so it is ignored while another streams.
      - record: pgfanout:outdated_relay
        expr: pgfanout_relay_state{state="streaming"} == 0 and on () max by () (pgfanout_relay_state{state="streaming"}) == 1

      - alert: PgfanoutSlotLost
        expr: max by (subscription) (pgfanout_slot_state{state="lost"} unless on (instance) pgfanout:outdated_relay) == 1
        labels: {severity: critical}
        annotations:
          summary: "Subscription {{ $labels.subscription }} has lost its slot"
          description: "Read the reason in `pgfanout status`. Unless it names a way to save the slot, run `pgfanout resync {{ $labels.subscription }}`, or drop the slot of a consumer."

      - alert: PgfanoutSubscriptionStopped
        expr: max by (subscription, state) (pgfanout_slot_state{state=~"conflict|blocked"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Subscription {{ $labels.subscription }} has stopped: {{ $labels.state }}"
          description: "`pgfanout status` shows the cause and the next command."

      - alert: PgfanoutSlotNearMaxSlotLag
        expr: |
          min by (subscription) (pgfanout_slot_remaining_lag_bytes / ignoring (subscription) group_left () pgfanout_relay_max_slot_lag_bytes
            unless on (instance) pgfanout:outdated_relay) < 0.25
          unless on (subscription) (pgfanout_slot_state{state="lost"} == 1 unless on (instance) pgfanout:outdated_relay)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Subscription {{ $labels.subscription }} has used over 75% of max_slot_lag"
          description: "Restore its progress, or raise max_slot_lag in the relays' configuration file."

      - alert: PgfanoutSlotNearMaxLogSize
        expr: |
          max by (subscription) (pgfanout_slot_remaining_log_bytes / ignoring (subscription) group_left () pgfanout_relay_max_log_size_bytes
            unless on (instance) pgfanout:outdated_relay) < 0.25
          unless on (subscription) (pgfanout_slot_state{state="lost"} == 1 unless on (instance) pgfanout:outdated_relay)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Subscription {{ $labels.subscription }} retains over 75% of max_log_size on every streaming relay"
          description: "Restore its progress, or enlarge the relays' volumes and raise max_log_size."

      - alert: PgfanoutSubscriptionDisconnected
        expr: min by (subscription) (pgfanout_slot_state{state="disconnected"} unless on (instance) pgfanout:outdated_relay) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Subscription {{ $labels.subscription }} is disconnected"
          description: "Start its applier or the consumer's client, or read that process's log."

      - alert: PgfanoutSubscriptionLagging
        expr: |
          pgfanout_apply_last_entry_age_seconds > 60
          and on (subscription) min by (subscription) (pgfanout_slot_lag_bytes unless on (instance) pgfanout:outdated_relay) > 0
          and on (subscription) pgfanout_apply_state{state=~"streaming|copying"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Subscription {{ $labels.subscription }} is {{ $value | humanizeDuration }} behind"
          description: "`pgfanout status` shows its rate and its time to catch up."

      - alert: PgfanoutStandbyApplierMissing
        expr: >-
          max by (subscription) (pgfanout_slot_standby_appliers) == 0
          and on (subscription) max by (subscription) (max_over_time(pgfanout_slot_standby_appliers[1d])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Subscription {{ $labels.subscription }} has lost its standby applier"
          description: "Nothing would take over from its applier. `pgfanout status` shows the remaining processes and their errors."

      - alert: PgfanoutPreparedTransactionOld
        expr: max by (subscription) (pgfanout_slot_oldest_prepared_age_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "A transaction has been prepared on {{ $labels.subscription }} for {{ $value | humanizeDuration }}"
          description: "It holds locks and stops vacuum. Resolve it on the publisher, never on the subscriber."

      - alert: PgfanoutPublisherPreparedTransactionOld
        expr: max(pgfanout_relay_oldest_prepared_age_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "A transaction has been prepared on the publisher for {{ $value | humanizeDuration }}"
          description: "Slots retain the change log from it, and can be lost once that exceeds their limits. See pg_prepared_xacts."

      - alert: PgfanoutRelayNotStreaming
        expr: pgfanout_relay_state{state="streaming"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Relay {{ $labels.instance }} receives no WAL from the publisher"
          description: "The publisher retains WAL for it up to max_slot_wal_keep_size. `pgfanout status` shows the cause."

      - alert: PgfanoutStandbyWaitSuspended
        expr: pgfanout_relay_standby_wait_suspended == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} decodes WAL that the publisher's standbys lack"
          description: "A failover of the publisher can lose subscriptions. `pgfanout status` names the standbys."

      - alert: PgfanoutArchiveFailing
        expr: pgfanout_relay_archive_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} cannot read the WAL archive"
          description: "It cannot continue after an outage that exceeds max_slot_wal_keep_size. `pgfanout status` shows the cause."

      - alert: PgfanoutUpgradeUnfinished
        expr: max(pgfanout_relay_other_release_peers) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The relays run different releases"
          description: "An applier fails over only to a relay of its own release. `pgfanout status` lists the appliers that remain."

      - alert: PgfanoutProcessDown
        expr: up{job="pgfanout"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Read its log. An applier exits if its slot is lost or another applier has taken over."
